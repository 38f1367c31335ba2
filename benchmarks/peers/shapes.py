"""Writes records and a job file of an unusual shape. Usage: shapes.py SHAPE NEW_FOLDER"""
import json
import sys
from multiprocessing import Pool
from pathlib import Path

import model
from catalog import SCHEMA, Cataloguer

PARTS = 16


def books(maker, rank, size):
    return [dict(zip(SCHEMA.names, values)) for values in maker.big_block(rank, size, False)]


def middling(maker):
    """Blocks of 50 to 2,000."""
    return [record for block in range(120) for record in books(maker, 2 + block, int(50 * 40 ** maker.random()))]


def many_keys(maker):
    """Fifty keys a record: thirty that the copies of a work share, and twenty from a large pool."""
    records = [dict(zip(SCHEMA.names, values)) for values in maker.small_blocks(20_000)]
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


def dozen(maker):
    """Twelve compared fields, in a giant of 32,000 records and in small blocks."""
    records = books(maker, 1, 2000) + [dict(zip(SCHEMA.names, values)) for values in maker.small_blocks(60_000)]
    for record in records:
        record.update(series=maker.title(), editor=maker.author(), printer=maker.publisher(), subjects=maker.title(),
                      language=maker.choice("abc"), height=maker.randint(15, 35), price=f"{maker.uniform(1, 90):.2f}")
    return records


MORE_LEVELS = {"series": {"jaro_winkler": .9}, "editor": {"levenshtein": 2}, "printer": {"jaro_winkler": .92},
               "subjects": {"token_jaccard": .6}, "language": {"exact": True}, "height": {"within": 1},
               "price": {"within": .5}}
SHAPES = {"middling": middling, "many-keys": many_keys, "nested": nested, "dozen": dozen}
BLOCKING = {"many-keys": [["tags"]], "nested": [["ring3"], ["ring1"], ["ring2"], ["ring0"]]}


def write_part(shape, folder, part):
    with open(folder / f"{part}.jsonl", "w") as file:
        for number, record in enumerate(SHAPES[shape](Cataloguer(f"{shape}/{part}"))):
            print(json.dumps({"id": f"{part:02}-{number}", **record}), file=file)


def main(shape, folder):
    job = json.loads(model.job_file(shape))
    job["blocking"] = BLOCKING.get(shape, job["blocking"])
    if shape == "dozen":
        job["compare"] += [{"field": field, "else": -1, "levels": [{**level, "weight": 2}]}
                           for field, level in MORE_LEVELS.items()]
    folder.mkdir()
    (folder / "job.yaml").write_text(json.dumps(job))
    with Pool() as pool:
        pool.starmap(write_part, [(shape, folder, part) for part in range(PARTS)])


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
