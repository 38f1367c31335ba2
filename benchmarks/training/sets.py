"""Invents labelled data sets for judging `train`: python3 sets.py FOLDER SEED [NAME[=ENTITIES]]...

Each set is a folder with one CSV file a source under data/, truth.csv and a job without weights.
"""
import bisect
import csv
import itertools
import json
import random
import string
import sys
from pathlib import Path

R = random.Random()


def chance(share):
    return R.random() < share


def word():
    return "".join(R.choice("bcdfghjklmnnprrssttvw") + R.choice("aaeeiou") + R.choice(["", "", "n", "r", "l"])
                   for _ in range(R.randint(2, 3)))


def skewed(values, offset=5, power=1.0):
    sums = list(itertools.accumulate((rank + offset) ** -power for rank in range(len(values))))
    return lambda: values[bisect.bisect(sums, R.random() * sums[-1])]


def words(count, offset=5, power=1.0):
    return skewed([word() for _ in range(count)], offset, power)


def typo(text):
    if not text:
        return text
    at = R.randrange(len(text))
    if text.isdigit():
        return text[:at] + R.choice(string.digits) + text[at + 1:]
    letter = R.choice(string.ascii_lowercase)
    return text[:at] + R.choice([letter, "", letter + text[at]]) + text[at + 1:]


def people(count, household_sizes):
    """People, and a way to draw another. A household shares a surname and an address; a suburb has few postcodes."""
    first = {sex: words(1500, 3, 1.15) for sex in "mf"}
    last, street, job = words(30000, 12, 0.95), words(3000, 30), words(400, 2, 1.2)
    place = skewed([(word(), [str(R.randrange(27000, 29000)) for _ in range(1 + 12 // (rank + 2))])
                    for rank in range(700)], 2)

    def home():
        suburb, codes = place()
        return dict(last=last(), street=f"{R.randint(1, 99)} {street()}", suburb=suburb, postcode=R.choice(codes))

    def person(shared):
        sex = R.choice("mmf")
        born = f"{R.randint(1920, 2005)}{R.randint(1, 12):02}{R.randint(1, 28):02}"
        return dict(shared, sex=sex, first=first[sex](), job=job(), born=born, ssn=str(R.randrange(10**6, 10**7)))

    found = []
    while len(found) < count:
        shared = home()
        found += [person(shared) for _ in range(R.choice(household_sizes))]
    return found, lambda: person(home())


def corrupt(record, other, typos, replaced, missing):
    stranger = other()
    return {field: "" if chance(missing) else stranger[field] if chance(replaced)
            else typo(typo(value) if chance(0.3) else value) if chance(typos) and len(value) > 1 else value
            for field, value in record.items()}


EXACT = [("exact", True)]
NAME = EXACT + [("jaro_winkler", 0.92), ("jaro_winkler", 0.8)]
CODE = EXACT + [("levenshtein", 1), ("levenshtein", 2)]
TEXT = EXACT + [("levenshtein", 3), ("token_overlap", 1), ("token_jaccard", 0.6), ("token_jaccard", 0.3)]


def febrl(count=3000, sources=1):
    found, other = people(count, [1])
    rows = []
    for entity, record in enumerate(found):
        rows.append((0, entity, record))
        for _ in range(1 if sources == 2 else R.choice([0, 0, 1, 1, 2, 3, 5])):
            copy = corrupt(record, other, 0.22, 0.07, 0.04)
            if chance(0.06):
                copy["first"], copy["last"] = copy["last"], copy["first"]
            rows.append((sources - 1, entity, copy))
    return rows, [["first"], ["last"], ["born"], ["ssn"], ["postcode"]], dict(
        first=NAME, last=NAME, born=CODE, ssn=CODE, street=NAME, suburb=NAME, postcode=CODE[:2])


def historical(count=5000):
    """Large entities, in which each record is a corrupted copy of an earlier one."""
    found, other = people(count, [1] * 15 + [2])
    rows = []
    for entity, record in enumerate(found):
        copies = [record]
        for _ in range(R.randint(0, 18)):
            copies.append(corrupt(R.choice(copies), other, 0.07, 0.075, 0))
        for copy in copies:
            rows.append((0, entity, {field: "" if chance(dict(first=0, last=0.09, job=0.5).get(field, 0.22)) else value
                                     for field, value in copy.items()}))
    return rows, [["first", "last"], ["last", "born"], ["first", "born"], ["street"], ["born", "suburb"],
                  ["first_2", "last_3"], ["last", "job"]], dict(
        first=NAME, last=NAME, born=CODE, street=CODE, suburb=EXACT, job=EXACT, sex=EXACT)


def voters(count=150000, sources=5):
    """Four fields, of which two go together, and households."""
    found, other = people(count, [1] * 6 + [2, 2, 3])
    rows = [(source % sources, entity, corrupt(record, other, 0.35, 0.02, 0.005) if chance(0.3) else record)
            for entity, record in enumerate(found) for source in R.sample(range(5), R.choice([1] * 20 + [2, 3, 4, 5, 5]))]
    return rows, [["first", "last"], ["last", "postcode"], ["first", "postcode"]], dict(
        first=NAME, last=NAME, suburb=NAME[:2], postcode=CODE[:2])


def households(count=30000, copies=(1,) * 8 + (2, 3)):
    """Pairs of relatives far outnumber the duplicates."""
    found, other = people(count, [1, 2, 2, 3, 4, 5])
    rows = [(0, entity, corrupt(record, other, 0.08, 0.02, 0.05))
            for entity, record in enumerate(found) for _ in range(R.choice(copies))]
    return rows, [["last", "postcode"], ["street"], ["born"], ["first", "last"]], dict(
        first=NAME, last=NAME, born=CODE[:2], street=NAME[:2], suburb=NAME[:2], postcode=CODE[:2], sex=EXACT)


def giant(count=10000):
    """Thousands of different people have one office as their address, and a placeholder as their birthday."""
    rows, blocking, compare = households(count)
    office = dict(street="1 main", suburb="capital", postcode="27000", born="19000101")
    return rows + [(0, -2 - n, dict(one, **office)) for n, one in enumerate(people(1500, [1])[0])], blocking, compare


def music(count=10000):
    """Five sources with their own habits. An album's tracks share most fields."""
    vocabulary, language = words(12000, 3), words(20, 1, 2.2)
    phrase = lambda most: " ".join(vocabulary() for _ in range(R.randint(1, most)))
    artist = skewed([phrase(2) + " " + word() for _ in range(count // 2)], 20, 0.8)
    albums = [dict(artist=artist(), album=phrase(4), year=str(2012 - int(R.expovariate(0.09))), language=language())
              for _ in range(count)]
    track = lambda: dict(R.choice(albums), title=phrase(5), number=str(1 + int(R.expovariate(0.13))),
                         length=str(int(R.gauss(240, 60))))
    rows = []
    for entity in range(count):
        record = track()
        for source in R.sample(range(5), R.choice([1] * 8 + [2] * 4 + [3, 3, 4, 5])):
            copy = corrupt(record, track, 0.2, 0.02, 0.12)
            if source == 0:
                copy["title"] = f"{copy['title']} {copy['album']}".strip()
                copy["album"] = "" if chance(0.5) else copy["album"]
            elif source == 1:
                copy.update(title=f"{copy['artist']} {copy['title']}".strip(), artist="", year=copy["year"][2:])
            elif source == 2:
                copy.update(title=f"0{copy['number']} {copy['title']}".strip(), language=copy["language"][:2])
            elif source == 3 and copy["length"]:
                copy["length"] += "000"
            rows.append((source, entity, copy))
    return rows, [["title_8"], ["artist"], ["album_8"], ["length", "number"]], dict(
        title=TEXT, artist=TEXT[:2], album=TEXT[:3], year=EXACT, number=EXACT, length=EXACT, language=EXACT)


def scholar(count=30000):
    """A small clean source, and a large dirty one with duplicates of its own. Authors reuse their titles' words."""
    vocabulary, name, venue = words(8000, 4), words(15000, 30), words(300, 2)
    teams = [([f"{R.choice(string.ascii_lowercase)} {name()}" for _ in range(4)], [vocabulary() for _ in range(3)], venue(),
              R.randint(1985, 2003)) for _ in range(count // 3)]

    def paper():
        names, topic, usual, year = R.choice(teams)
        title = (topic if chance(0.3) else []) + [vocabulary() for _ in range(R.randint(3, 7))]
        return dict(title=" ".join(title), authors=" ".join(names[:R.randint(1, 4)]),
                    venue=usual if chance(0.5) else venue(), year=str(year + R.randrange(3)))

    rows = []
    for entity in range(count):
        record, listed = paper(), chance(0.08)
        rows += [(0, entity, record)] * listed
        for _ in range(R.choice([0, 1, 1, 1, 2, 2, 3, 4, 8] if listed else [1] * 30 + [2])):
            copy = corrupt(record, paper, 0.2, 0.01, 0.01)
            copy["title"] = R.choice([copy["title"]] * 5 + [f"{copy['title']} {venue()} {word()}", copy["title"][:30].strip()])
            copy["authors"] = " ".join(copy["authors"].split()[:R.choice([2, 4, 8, 8, 8])])
            copy["venue"] = R.choice(["", copy["venue"], "proc " + record["venue"], "proc of " + record["venue"][::-1]])
            copy["year"] = "" if chance(0.5) else copy["year"]
            rows.append((1, entity, copy))
    return rows, [["title_12"], ["authors_9"]], dict(title=TEXT, authors=TEXT, venue=TEXT[:3], year=EXACT)


def books(count=10000):
    """Fairly clean duplicates. Strangers reach loose levels by an author's pet word, a usual publisher or a series."""
    vocabulary, publisher, surname, stock = words(20000, 200), words(2000, 50), words(1500, 10), words(30, 2)
    series = skewed([dict(name=f"{vocabulary()} {vocabulary()}", house=publisher(), topic=vocabulary())
                     for _ in range(3000)], 20, 0.8)
    author = skewed([dict(name=f"{word()} {surname()}", pet=vocabulary(), house=publisher(), series=series())
                     for _ in range(5000)], 30, 0.8)

    def book():
        by = author()
        part_of = by["series"] if chance(0.1) else series()
        title = [vocabulary() for _ in range(R.randint(1, 3))]
        title += [extra for extra in (by["pet"], part_of["topic"]) if chance(0.25)]
        return dict(title=stock() if chance(0.03) else " ".join(title), author=by["name"], series=part_of["name"],
                    publisher=by["house"] if chance(0.25) else part_of["house"] if chance(0.3) else publisher(),
                    year=str(R.randint(1980, 2020)), pages=str(R.randint(90, 500)))

    rows = [(0, entity, corrupt(record, book, 0.02, 0.001, 0.3))
            for entity, record in enumerate(book() for _ in range(count)) for _ in range(R.choice([1, 1, 1, 2, 2, 3, 4]))]
    return rows, [["title_8"], ["author"], ["series"], ["year", "pages"]], dict(
        title=EXACT + [("token_jaccard", 0.6), ("token_overlap", 0.3)], author=NAME[:2], series=NAME[:2],
        publisher=NAME[:2], year=EXACT, pages=EXACT)


def movers(count=3000, copies=(1,) * 12 + (2,)):
    """Few duplicates, of which many have a new address."""
    found, other = people(count, [1] * 6 + [2])
    rows = []
    for entity, record in enumerate(found):
        for copy in range(R.choice(copies)):
            elsewhere = other() if copy and chance(0.35) else record
            moved = dict(record, **{field: elsewhere[field] for field in ("street", "suburb", "postcode")})
            rows.append((0, entity, corrupt(moved, other, 0.08, 0.005, 0.03)))
    return rows, [["last"], ["street"], ["born"]], dict(
        first=NAME, last=NAME, born=CODE[:2], street=NAME[:2], suburb=NAME[:2], postcode=CODE[:2])


def products(count=1500):
    """Two shops without duplicates of their own. A product's variants differ in a few words and in their number."""
    vocabulary, brand, kind, colour = words(2500, 10), words(250, 4), words(120, 5), words(15, 2)
    rows, entity = [], 0
    for _ in range(count):
        make, sort, stem, price = brand(), kind(), word()[:3], R.lognormvariate(4, 1)
        line = [vocabulary() for _ in range(R.randint(3, 7))]
        for _ in range(R.choice([1, 1, 2, 3, 5, 8, 20])):
            entity += 1
            model, own = f"{stem}{R.randint(100, 9999)}", [colour(), f"{2 ** R.randint(1, 9)}gb"]
            cost = price * R.uniform(0.7, 1.5)
            for shop in R.choice([[1]] * 10 + [[0], [0, 1], [0, 1]]):
                said = [each for each in line + own if shop or chance(0.75)] + [vocabulary() for _ in range(R.randint(0, 2))]
                rows.append((shop, entity, dict(
                    title=" ".join([make] + [model] * chance(0.4) + said), brand=make if chance(0.95) else "",
                    category=sort if shop else sort[::-1], model=model if chance(0.7) else "",
                    price=f"{cost * R.uniform(0.85, 1.15):.2f}")))
    return rows, [["title_12"], ["model"]], dict(title=TEXT, brand=EXACT, category=EXACT, model=CODE, price=EXACT)


SETS = dict(movers=movers, products=products, books=books, febrl=febrl, febrl2=lambda count=5000: febrl(count, 2), historical=historical, voters=voters,
            voters1=lambda count=150000: voters(count, 1), households=households, giant=giant, music=music,
            scholar=scholar)


def write(folder, rows, blocking, compare):
    """A field such as title_8 in a rule is the first 8 letters of title."""
    (folder / "data").mkdir(parents=True, exist_ok=True)
    R.shuffle(rows)
    columns = sorted({*compare, *(field.split("_")[0] for rule in blocking for field in rule)})
    for source in {row[0] for row in rows}:
        with open(folder / "data" / f"s{source}.csv", "w", newline="") as file:
            csv.writer(file).writerows([["id", *columns]] + [[n, *(record[field] for field in columns)]
                                                             for n, (of, _, record) in enumerate(rows) if of == source])
    with open(folder / "truth.csv", "w", newline="") as file:
        csv.writer(file).writerows([("id", "entity_id")] + [(f"s{row[0]}:{n}", f"e{row[1]}") for n, row in enumerate(rows)])
    prefixes = {field: field.split("_") for rule in blocking for field in rule if "_" in field}
    job = dict(dataset="test",
               fields={name: {"from": of, "normalize": [{"prefix": int(n)}]} for name, (of, n) in prefixes.items()},
               blocking=blocking,
               compare=[dict(field=field, levels=[{kind: value, "weight": 0} for kind, value in levels])
                        for field, levels in compare.items()])
    if len({row[0] for row in rows}) > 1:
        job["entities"] = dict(one_per_source=len({row[:2] for row in rows}) == len(rows))
    (folder / "job.yaml").write_text(json.dumps(job, indent=1))


if __name__ == "__main__":
    for asked in sys.argv[3:] or SETS:
        name, *size = asked.split("=")
        R.seed(f"{name} {sys.argv[2]}")
        write(Path(sys.argv[1], name), *SETS[name](*map(int, size)))
