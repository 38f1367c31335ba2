"""Works out a job's pair count, and single records' pairs with their scores, without Evenmatch.

It knows rules of one field, and no derived fields.
"""
import os
from collections import defaultdict
from decimal import Decimal
from itertools import product

from rapidfuzz.distance import Jaro, Levenshtein

SLACK = 1e-9
BIG = 40


def values(record, field):
    value = record.get(field)
    return [] if value is None else [str(element) for element in (value if isinstance(value, list) else [value])]


def jaro_winkler(a, b):
    jaro = Jaro.similarity(a, b)
    return jaro + (len(os.path.commonprefix([a[:4], b[:4]])) * .1 * (1 - jaro) if jaro >= .7 - SLACK else 0)


def jaccard(a, b):
    return len(a & b) / len(a | b)


CONDITIONS = {
    "exact": lambda a, b, _: a == b,
    "levenshtein": lambda a, b, limit: Levenshtein.distance(a, b) <= limit,
    "jaro_winkler": lambda a, b, least: jaro_winkler(a, b) >= least - SLACK,
    "token_jaccard": lambda a, b, least: jaccard(set(a.split()), set(b.split())) >= least - SLACK,
    "within": lambda a, b, most: abs(Decimal(a) - Decimal(b)) <= Decimal(str(most)),
}


def holds(level, texts):
    kind = next(kind for kind in CONDITIONS if kind in level)
    return any(CONDITIONS[kind](a, b, level[kind]) for a, b in texts)


class Oracle:
    def __init__(self, job, records):
        self.job, self.records = job, records
        self.blocks = defaultdict(set)
        for number, record in enumerate(records):
            for key in self.keys(record):
                self.blocks[key].add(number)

    def keys(self, record):
        return {(field, value) for [field] in self.job["blocking"] for value in values(record, field)}

    def members(self, keys):
        return set().union(*(self.blocks[key] for key in keys))

    def pair_count(self):
        partners, of_big_keys = 0, {}
        for keys in filter(None, map(self.keys, self.records)):
            big = frozenset(key for key in keys if len(self.blocks[key]) > BIG)
            if big not in of_big_keys:
                of_big_keys[big] = self.members(big)
            partners += len(of_big_keys[big]) + len(self.members(keys - big) - of_big_keys[big]) - 1
        return partners // 2

    def score(self, left, right):
        total = self.job["prior"]
        for comparison in self.job["compare"]:
            texts = list(product(values(left, comparison["field"]), values(right, comparison["field"])))
            if texts:
                total += next((level["weight"] for level in comparison["levels"] if holds(level, texts)), comparison["else"])
        return total

    def pairs_of(self, record):
        others = (self.records[number] for number in self.members(self.keys(record)))
        return {(*sorted([record["id"], other["id"]]), self.score(record, other)) for other in others if other is not record}
