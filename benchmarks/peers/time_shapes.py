"""Times jobs of unusual shapes on one local cluster, and checks their answers."""
import argparse
import csv
import json
import os
import random
import statistics
import sys
import tempfile
from pathlib import Path

import shapes
from compare import NODES, evenmatch
from oracle import Oracle

SAMPLED = 20


def check(shape, job_id, report, records):
    oracle = Oracle(shapes.job(shape), records)
    sample = records[:2] + random.Random(1).sample(records, SAMPLED - 2)
    rows = csv.DictReader(evenmatch("pairs", job_id, *(f"--record={record['id']}" for record in sample)).splitlines())
    found = sorted((row["id_l"], row["id_r"], float(row["score"])) for row in rows)
    if report["pairs"] != oracle.pair_count() or found != sorted(set().union(*map(oracle.pairs_of, sample))):
        sys.exit(f"WRONG: {shape}")


def time_shape(options, shape, folder):
    records = shapes.records(shape)
    with open(folder / "records.jsonl", "w") as file:
        file.writelines(json.dumps(record) + "\n" for record in records)
    (folder / "job.yaml").write_text(json.dumps(shapes.job(shape)))
    evenmatch("load", shape, folder / "records.jsonl")
    jobs = [evenmatch("run", "--full", folder / "job.yaml").strip() for _ in range(options.jobs)]
    reports = [json.loads(evenmatch("report", job, "--json")) for job in jobs]
    if options.check:
        check(shape, jobs[0], reports[0], records)
    seconds, pairs = [report["seconds"]["total"] for report in reports], reports[0]["pairs"]
    print(f"{shape}: {len(records):,} records, {pairs / 1e6:.0f}M pairs,", " ".join(f"{s:.1f}" for s in seconds),
          f"s, {statistics.median(seconds) * options.cores / pairs * 1e9:.0f} ns a pair and core", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=shapes.SHAPES, default=list(shapes.SHAPES))
    parser.add_argument("--cores", type=int, default=15, help=f"a multiple of {NODES}")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--check", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--base-port", type=int, default=7400)
    given = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:given.cores])
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Path(scratch) / "cluster"
        evenmatch("cluster", "start", "--dir", cluster, "--base-port", given.base_port, "--threads", given.cores // NODES)
        os.environ["EVENMATCH_CLUSTER"] = str(cluster / "cluster.yaml")
        try:
            for name in given.shapes:
                time_shape(given, name, Path(scratch))
        finally:
            evenmatch("cluster", "stop", "--dir", cluster)
