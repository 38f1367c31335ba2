"""Records and job files of unusual shapes. Each function makes one of PARTS parts of its shape."""
import json
import string
from multiprocessing import Pool

import model
from catalog import SCHEMA, Cataloguer

PARTS = 16
GIANT = 2000


def books(maker, rank, size):
    return [dict(zip(SCHEMA.names, values)) for values in maker.big_block(rank, size, False)]


def small_books(maker, size):
    return [dict(zip(SCHEMA.names, values)) for values in maker.small_blocks(size)]


def plain(maker):
    """A giant of 32,000 records, and 320,000 records in small blocks. Most other shapes vary this."""
    return books(maker, 1, GIANT) + small_books(maker, 20_000)


def varied(maker, field, change):
    """The plain shape with one field's values changed."""
    return [{**record, field: record[field] and change(record[field])} for record in plain(maker)]


def long_titles(maker):
    """Titles of 65 to 300 characters. Those that begin alike end alike."""
    def lengthen(title):
        tail = Cataloguer(title[:24])
        return " ".join([title] + [tail.title() for _ in range(18)])[:tail.randint(65, 300)]
    return varied(maker, "title", lengthen)


def cyrillic(maker):
    letters = str.maketrans(string.ascii_lowercase, "абцдефгхийклмнопщрстувшжыз")
    return varied(maker, "title", lambda title: title.translate(letters))


def cjk(maker):
    """One of 6,000 Han characters for every three letters."""
    def han(title):
        return "".join(chr(0x4E00 + int.from_bytes(title[at:at + 3].encode(), "big") % 6007) for at in range(0, len(title), 3))
    return varied(maker, "title", han)


def near_threshold(maker):
    """All titles of the giant are one title with a few typos."""
    records = plain(maker)
    for record in records[:GIANT]:
        record["title"] = "collected works of the society for promoting useful knowledge"
        for _ in range(maker.randint(2, 5)):
            record["title"] = maker.typo(record["title"], 1, 4)
    return records


def lists(maker):
    """One to four titles and authors a record."""
    records = plain(maker)
    for record in records:
        for field, another in ("title", maker.title), ("author", maker.author):
            record[field] = record[field] and [record[field]] + [another() for _ in range(maker.randint(0, 3))]
    return records


def dozen(maker):
    """Twelve compared fields."""
    records = plain(maker)
    for record in records:
        record.update(series=maker.title(), editor=maker.author(), printer=maker.publisher(), subjects=maker.title(),
                      language=maker.choice("abc"), height=maker.randint(15, 35), price=f"{maker.uniform(1, 90):.2f}")
    return records


def middling(maker):
    """Blocks of 50 to 2,000."""
    return [record for block in range(120) for record in books(maker, 2 + block, int(50 * 40 ** maker.random()))]


def dozens_a_block(maker):
    """Blocks of 15 to 100."""
    return [record for block in range(1500) for record in books(maker, 2 + block, int(15 * 6.7 ** maker.random()))]


def many_keys(maker):
    """Fifty keys a record: thirty that the copies of a work share, and twenty from a large pool."""
    records = small_books(maker, 20_000)
    for record in records:
        record["tags"] = ([f"{record['bkey'] or maker.random()} {tag}" for tag in maker.sample(range(40), 30)]
                          + [str(maker.randrange(1_000_000)) for _ in range(20)])
    return records


def nested(maker):
    """A giant of 40,000 records around giants of a half, a quarter and an eighth of that."""
    records = books(maker, 1, 2500)
    for record in records:
        depth = maker.random()
        record.update({f"ring{ring}": "in" for ring in range(4) if depth < .5 ** ring})
    return records


SHAPES = {"plain": plain, "long-titles": long_titles, "cyrillic": cyrillic, "cjk": cjk, "near-threshold": near_threshold,
          "many-edits": plain, "mixed-levels": plain, "token-sets": plain, "lists": lists, "dozen": dozen,
          "middling": middling, "dozens-a-block": dozens_a_block, "many-keys": many_keys, "nested": nested}
BLOCKING = {"many-keys": [["tags"]], "nested": [["ring3"], ["ring1"], ["ring2"], ["ring0"]]}
TITLE_LEVELS = {
    "many-edits": [{"levenshtein": 10}, {"levenshtein": 30}],
    "mixed-levels": [{"exact": True}, {"levenshtein": 3}, {"token_jaccard": .7}, {"jaro_winkler": .9}],
    "token-sets": [{"token_jaccard": .8}, {"token_jaccard": .3}],
}
MORE_LEVELS = {"series": {"jaro_winkler": .9}, "editor": {"levenshtein": 2}, "printer": {"jaro_winkler": .92},
               "subjects": {"token_jaccard": .6}, "language": {"exact": True}, "height": {"within": 1},
               "price": {"within": .5}}


def job(shape):
    made = json.loads(model.job_file(shape))
    made["blocking"] = BLOCKING.get(shape, made["blocking"])
    if shape in TITLE_LEVELS:
        made["compare"][0]["levels"] = [{**level, "weight": 9 - at} for at, level in enumerate(TITLE_LEVELS[shape])]
    if shape == "dozen":
        made["compare"] += [{"field": field, "else": -1, "levels": [{**level, "weight": 2}]}
                            for field, level in MORE_LEVELS.items()]
    return made


def _part(shape, part):
    maker = Cataloguer(f"{shape}/{part}")
    return [{"id": f"{part:02}-{number}", **record} for number, record in enumerate(SHAPES[shape](maker))]


def records(shape):
    with Pool() as pool:
        return [record for part in pool.starmap(_part, [(shape, part) for part in range(PARTS)]) for record in part]
