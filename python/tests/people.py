"""Invented people, of whom every third has a second record with a typing error."""

import random

import pyarrow as pa


def people(count=300):
    """Ids are ten times the person's number, plus the number of the copy."""
    chance = random.Random(1)

    def word():
        return "".join(chance.choices("abcdefghijklmnop", k=7))

    rows = []
    for person in range(count):
        row = {"first": word(), "last": word(), "street": word(), "town": f"t{person % 7}"}
        rows.append({"id": 10 * person, **row})
        if person % 3 == 0:
            wrong = chance.choice(["first", "last", "street"])
            rows.append({"id": 10 * person + 1, **row, wrong: row[wrong] + "x"})
    return pa.Table.from_pylist(rows)
