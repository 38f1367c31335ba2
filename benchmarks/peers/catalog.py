"""Seeded ASCII catalogues for the peer benchmark.

Block k has giant / k^1.5 records while that is over 10, and `small` more records lie in blocks of
3 to 10. The rules are bkey (12 letters of the title, 4 of the author) and isbn. In a big block all
titles share a stem. They nearly all differ if it is distinct, and have 300 values if repetitive.
"""
import random
import string
from multiprocessing import Pool

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

SYLLABLES = [start + vowel + end for start in "b c d f g h l m n p r s t v w st ch th br".split()
             for vowel in "aeiou" for end in ["", "", "n", "r", "s", "l"]]
_words = random.Random(0)
WORDS = ["".join(_words.choices(SYLLABLES, k=_words.choice([1, 2, 2, 3]))) for _ in range(30000)]
SHORT_WORDS = "of the and in a for".split()
IMPRINTS = ["press", "books", "publishing", "and sons", "university press", "verlag"]
ROLES = [" author", " (ed.)", ", comp.", " et al.", " (trans.)"]
SCHEMA = pa.schema([(name, pa.int32() if name in ("year", "pages") else pa.string())
                    for name in ["title", "author", "publisher", "year", "pages", "isbn", "bkey"]])
SMALL_CHUNK = 50_000


class Cataloguer(random.Random):
    def title(self, stem=""):
        length = self.randint(len(stem) + 8 if stem else 16, 89)
        text = stem or self.choice(WORDS)
        while len(text) < length:
            text += " " + self.choice(SHORT_WORDS if self.random() < .25 else WORDS)
        return text[:length]

    def author(self):
        return f"{self.choice(WORDS)}{self.choice(SYLLABLES)}, {self.choice(WORDS)}"

    def publisher(self):
        return f"{self.choice(WORDS)} {self.choice(WORDS)} {self.choice(IMPRINTS)}"

    def edition(self):
        return self.randint(1850, 2025), self.randint(40, 900), f"978{self.randrange(10 ** 10):010d}"

    def lose(self, value, chance):
        return None if self.random() < chance else value

    def typo(self, text, chance, keep=0):
        if self.random() >= chance or len(text) - 1 <= keep:
            return text
        at, letter = self.randrange(keep, len(text) - 1), self.choice(string.ascii_lowercase)
        head, tail = text[:at], text[at:]
        return head + self.choice([letter + tail[1:], letter + tail, tail[1:], tail[1] + tail[0] + tail[2:]])

    def record(self, title, author, publisher, edition):
        year, pages, isbn = edition
        if self.random() < .1:
            year += self.choice([-1, 1])
        if self.random() < .2:
            pages += self.randint(-3, 3)
        key = None if title is None or author is None else f"{title[:12]}|{author[:4]}"
        return (title, author, self.lose(publisher, .08), self.lose(year, .05), self.lose(pages, .1),
                self.lose(isbn, .3), key)

    def big_block(self, rank, size, repetitive):
        stem = "collected works" if rank == 1 else self.title().ljust(15, "x")[:15]
        name = "anonymous" if rank == 1 else self.author()
        names = [name + role for role in ROLES]
        titles = [self.title(stem) for _ in range(300)]
        publishers = [self.publisher() for _ in range(300)]
        typos = 0 if repetitive else .95
        records = []
        while len(records) < size:
            edition = self.edition()
            title = self.choice(titles) if repetitive else self.title(stem)
            publisher = self.choice(publishers) if repetitive else self.publisher()
            for _ in range(self.randint(1, 4)):
                author = self.typo(name if self.random() < .7 else self.choice(names), .1, 4)
                records.append(self.record(self.typo(title, typos, 12), author, self.typo(publisher, typos), edition))
        return records[:size]

    def small_blocks(self, size):
        records = []
        while len(records) < size:
            title, author, publisher, edition = self.title(), self.author(), self.publisher(), self.edition()
            for _ in range(self.randint(3, 10)):
                if self.random() < .15:
                    publisher, edition = self.publisher(), self.edition()
                typed = self.lose(self.typo(self.typo(title, .3, 12), .03), .002)
                records.append(self.record(typed, self.lose(self.typo(author, .15, 4), .02),
                                           self.typo(publisher, .2), edition))
        return records[:size]


def _table(seed, kind, number, size, repetitive):
    maker = Cataloguer(f"{seed}/{kind}/{number}")
    records = maker.big_block(number, size, repetitive) if kind == "zipf" else maker.small_blocks(size)
    return pa.table([list(column) for column in zip(*records)], schema=SCHEMA)


def write(path, giant, small, repetitive=False, seed=1):
    """Writes the shuffled records as Parquet, with ids counting from 0."""
    sizes = {rank: int(giant / rank ** 1.5) for rank in range(1, 10_000)}
    chunks = [(seed, "zipf", rank, size, repetitive) for rank, size in sizes.items() if size > 10]
    chunks += [(seed, "small", at, min(SMALL_CHUNK, small - at), False) for at in range(0, small, SMALL_CHUNK)]
    with Pool() as pool:
        table = pa.concat_tables(pool.starmap(_table, chunks, 1))
    table = table.take(np.random.default_rng(seed).permutation(len(table)))
    pq.write_table(table.add_column(0, "id", pa.array(np.arange(len(table)))), path, row_group_size=65536)
