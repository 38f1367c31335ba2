"""Times Evenmatch and its peers in turn on the same cores and data, and checks that they agree."""
import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from importlib import import_module
from pathlib import Path

import duckdb

import catalog
import model

INPUTS = {
    "distinct": dict(giant=60_000, small=1_000_000),
    "repetitive": dict(giant=120_000, small=1_000_000, repetitive=True),
    "small": dict(giant=0, small=20_000_000),
    "distinct-20000": dict(giant=20_000, small=1_000_000),
}
PEERS = {"duckdb": "split_sql", "splink": "tuned_splink"}
EVENMATCH = Path(__file__).resolve().parents[2] / "bin" / "evenmatch"
NODES = 5
# Pairs from this score on are compared one by one, and all others by their number at each score.
MATCH_SCORE = 5
# DuckDB rounds some similarities that equal a threshold to just below it.
TIES = 1e-3


def evenmatch(*arguments):
    done = subprocess.run([EVENMATCH, *map(str, arguments)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout


def time_evenmatch(options, data):
    """On a new cluster: the seconds of the load and of each job, and the last job's report."""
    cluster, job = options.dir / "cluster", options.dir / "job.yaml"
    job.write_text(model.job_file("books"))
    shutil.rmtree(cluster, ignore_errors=True)
    evenmatch("cluster", "start", "--dir", cluster, "--base-port", options.base_port, "--threads", options.cores // NODES)
    os.environ["EVENMATCH_CLUSTER"] = str(cluster / "cluster.yaml")
    try:
        start = time.monotonic()
        evenmatch("load", "books", data)
        load = time.monotonic() - start
        jobs = [evenmatch("run", "--full", job).strip() for _ in range(options.jobs)]
        reports = [json.loads(evenmatch("report", id, "--json")) for id in jobs]
        evenmatch("pairs", jobs[-1], "--min-score", MATCH_SCORE, "--format", "parquet", "--out", options.dir / "matches.parquet")
        return load, [report["seconds"]["total"] for report in reports], reports[-1]
    finally:
        evenmatch("cluster", "stop", "--dir", cluster)


def time_peer(options, peer, data, out):
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    run = import_module(PEERS[peer]).run
    with duckdb.connect(config={"threads": options.cores, "memory_limit": "38GB", "preserve_insertion_order": False,
                                "temp_directory": str(options.dir / "spill")}) as db:
        db.sql("set enable_progress_bar = false")
        start = time.monotonic()
        run(db, data, out, options.cores)
        return time.monotonic() - start


def check(report, matches, out):
    theirs = f"read_parquet('{out}/**/*.parquet')"
    with duckdb.connect() as db:
        db.sql("set enable_progress_bar = false")
        counts = Counter()
        for score, pairs in db.sql(f"select score, count(*) from {theirs} group by 1").fetchall():
            counts[round(score, 6)] += pairs
        ends = "least(id_l::bigint, id_r::bigint), greatest(id_l::bigint, id_r::bigint), round(score, 6)"
        db.sql(f"create table a as select {ends} from '{matches}'")
        db.sql(f"create table b as select {ends} from {theirs} where score >= {MATCH_SCORE}")
        found, other = db.sql("select (select count(*) from a), (select count(*) from"
                              " ((from a except all from b) union all (from b except all from a)))").fetchone()
    total = counts.total()
    for entry in report["scores"]:
        counts[round(entry["score"], 6)] -= entry["pairs"]
    moved = sum(map(abs, counts.values())) // 2
    if total != report["pairs"] or moved > TIES * total or other > 2 * TIES * found:
        sys.exit(f"The answers differ: {total} pairs against {report['pairs']}, {moved} with another score,"
                 f" {other} rows of {found} matches on one side only")
    return f"agree on {total:,} pairs; {moved:,} with another score; {other:,} rows of {found:,} matches differ"


def spread(seconds):
    return f"{statistics.median(seconds):.2f} s ({min(seconds):.2f}-{max(seconds):.2f})"


def compare(options, name):
    data, out = options.dir / f"{name}.parquet", options.dir / "peer"
    if not data.exists():
        catalog.write(data, **INPUTS[name])
    loads, first, later, peers = [], [], [], {peer: [] for peer in options.peers}
    for number in range(options.rounds):
        load, seconds, report = time_evenmatch(options, data)
        loads.append(load)
        first.append(seconds[0])
        later += seconds[1:]
        for peer, times in peers.items():
            times.append(time_peer(options, peer, data, out))
            if number == 0 and options.check:
                print(f"{name}: {peer} and Evenmatch", check(report, options.dir / "matches.parquet", out))
            shutil.rmtree(out)
    print(f"{name}: load {spread(loads)}, first job {spread(first)}, later jobs {spread(later)},"
          f" {report['result_bytes'] / report['pairs']:.3f} bytes a pair")
    for peer, times in peers.items():
        ratios = [statistics.median(times) / statistics.median(ours) for ours in (first, later)]
        print(f"{name}: {peer} {spread(times)}, {ratios[0]:.1f}x the first job, {ratios[1]:.1f}x later jobs", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a scratch folder, in which inputs are kept for later runs")
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=list(INPUTS)[:3])
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=["duckdb"])
    parser.add_argument("--cores", type=int, default=15, help=f"a multiple of {NODES}")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=3, help="on each new cluster; at least 2")
    parser.add_argument("--check", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--base-port", type=int, default=7400)
    given = parser.parse_args()
    allowed = sorted(os.sched_getaffinity(0))
    if given.cores % NODES or not 0 < given.cores <= len(allowed) or given.jobs < 2:
        parser.error(f"--cores must be a multiple of {NODES} up to {len(allowed)}, and --jobs at least 2")
    os.sched_setaffinity(0, allowed[:given.cores])
    given.dir.mkdir(parents=True, exist_ok=True)
    for input_name in given.inputs:
        compare(given, input_name)
