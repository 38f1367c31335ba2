#!/usr/bin/env python3
"""Times a first publication with and without --ids, and checks the report and the manual's SQL.

Usage: old-ids.py FOLDER RECORDS [--absent ROWS] [--memory 1g]
It starts three nodes in FOLDER. The SQL is checked if `duckdb` is on the path.
"""

import argparse
import collections
import csv
import json
import os
import pathlib
import random
import re
import shutil
import subprocess
import time

ROOT = pathlib.Path(__file__).resolve().parent.parent
JOB = """{dataset: d, blocking: [[title]], threshold: 1, entities: {one_per_source: false},
compare: [{field: title, levels: [{exact: true, weight: 2}]}]}"""


def evenmatch(*words):
    start = time.monotonic()
    out = subprocess.run(
        [ROOT / "bin/evenmatch", *words], cwd=FOLDER, check=True, text=True, stdout=subprocess.PIPE
    ).stdout
    print(f"{time.monotonic() - start:7.1f} s  {' '.join(words)[:60]}", flush=True)
    return out.strip()


def generate(records, absent):
    """Writes uneven entities and sources. One row in 25 has a wrong id, and one id all absent rows."""
    rng = random.Random(1)
    (FOLDER / "in").mkdir()
    files = [open(FOLDER / f"in/lib{n}.csv", "w") for n in range(20)]
    for file in files:
        file.write("id,title\n")
    with open(FOLDER / "old.csv", "w") as old:
        old.write("id,entity_id\n")
        entity = left = 0
        for record in range(records):
            if left == 0:
                entity, left = entity + 1, min(300, int(rng.paretovariate(1.6)))
            left -= 1
            source = int(20 * rng.random() ** 3)
            files[source].write(f"{record},t{entity}\n")
            was = entity + (rng.randrange(1, 3) if rng.random() < 0.04 else 0)
            old.write(f"lib{source}:{record},(OLD){was:012d}\n")
        old.writelines(f"gone:{row},none\n" for row in range(absent))
    for file in files:
        file.close()


def rows(name):
    with open(FOLDER / name) as file:
        yield from ((row["id"], row["entity_id"]) for row in csv.DictReader(file))


def check_report(report, now):
    parts = collections.defaultdict(set)
    for record, old in rows("old.csv"):
        parts[old].add(now.get(record))
    fates = collections.Counter()
    for old, entities in parts.items():
        entities.discard(None)
        whole = "kept" if old in entities else "forwarded"
        fates["unknown" if not entities else "split" if len(entities) > 1 else whole] += 1
    assert all(report[fate] == fates[fate] for fate in ("kept", "forwarded", "split", "unknown"))


def check_queries(now):
    sql = re.search(r"```sql\n(.*?)```", (ROOT / "docs/catalogue.md").read_text(), re.S)[1]
    evenmatch("published", "d", "--out", "ids/")
    out = subprocess.run(
        ["duckdb", "-csv", "-noheader", "-c", sql], cwd=FOLDER, check=True, text=True, stdout=subprocess.PIPE
    ).stdout
    holders = collections.defaultdict(set)
    for record, entity in now.items():
        holders[entity].add(record.split(":")[0])
    shared = collections.Counter((a, b) for all in holders.values() for a in all for b in all if a < b)
    last = [f"{r},{e}" for r, e in now.items() if holders[e] == {"lib1"}]
    assert sorted(out.splitlines()) == sorted([f"{a},{b},{n}" for (a, b), n in shared.items()] + last)
    print(f"The queries give {len(shared)} overlaps and {len(last)} last copies, as expected.")


parser = argparse.ArgumentParser()
parser.add_argument("folder", type=pathlib.Path)
parser.add_argument("records", type=int)
parser.add_argument("--absent", type=int, default=0)
parser.add_argument("--memory", default="1g")
args = parser.parse_args()
FOLDER = args.folder.resolve()
FOLDER.mkdir(parents=True)
generate(args.records, args.absent)
(FOLDER / "job.yaml").write_text(JOB)
evenmatch("cluster", "start", "--dir=cluster", "--nodes=3", "--tolerate=1", "--threads=1", f"--memory={args.memory}")
try:
    os.environ["EVENMATCH_CLUSTER"] = str(FOLDER / "cluster/cluster.yaml")
    evenmatch("load", "d", *(f"in/lib{n}.csv" for n in range(20)), "--source-per-file")
    job = evenmatch("run", "job.yaml")
    evenmatch("entities", job, "--out", "entities/")
    evenmatch("publish", job)
    evenmatch("drop", "publications", "d")
    report = json.loads(evenmatch("publish", job, "--ids", "old.csv", "--dry-run"))
    evenmatch("publish", job, "--ids", "old.csv")
    evenmatch("published", "d", "--out", "now.csv")
    evenmatch("sources", "d", "--survey")
    now = dict(rows("now.csv"))
    check_report(report, now)
    if shutil.which("duckdb"):
        check_queries(now)
finally:
    evenmatch("cluster", "stop", "--dir=cluster")
