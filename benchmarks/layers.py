#!/usr/bin/env python3
"""Prints what it costs five local nodes to read a result of many layers, and to give it new weights.

Each figure is processor seconds, beside those for a full job's result on the same records. Linux only.
"""
import argparse
import collections
import json
import re
import shutil
import tempfile
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, digest, record_files


def timed(cluster, *arguments):
    before = cluster.seconds()
    output = cluster(*arguments).strip()
    return output, round(cluster.seconds() - before, 2)


def run(cluster, label, job_file, *options):
    cost = collections.Counter()
    job = cluster.measure(cost, "run", job_file, *options)
    report = json.loads(cluster("report", job, "--json"))
    print(f"{label}: {cost['nodes']:.2f}", {key: report[key] for key in ("parent", "pairs", "comparisons")}, flush=True)
    return job


def load_night(cluster, folder):
    cluster("load", "night", *record_files(folder / "changes"), "--source-pattern", SOURCE_PATTERN)
    shutil.rmtree(folder)


def compare(cluster, jobs, label, command, *options):
    """Reads both results in turn, four times each."""
    seconds, answers = collections.defaultdict(list), set()
    for _ in range(4):
        for name, job in jobs.items():
            output, cost = timed(cluster, command, job, *options)
            seconds[name].append(cost)
            answers.add(sum(map(digest, output.splitlines())))
    assert command == "verify" or len(answers) == 1, f"{label} differ"
    print(f"{label}: {dict(seconds)}", flush=True)


def measure(cluster, folder, options):
    generate = [OWN_LAUNCHER, "generate", "--scale", options.scale, *(["--marc"] if options.marc else [])]
    call(*generate, "--out", folder)
    cluster("load", "night", *record_files(folder / "records"), "--source-pattern", SOURCE_PATTERN)
    shutil.rmtree(folder / "records")
    job_file = folder / "job.yaml"
    text = job_file.read_text()
    layered = run(cluster, "first job", job_file)
    for night in range(1, options.layers):
        call(*generate, "--night", night, "--changes", options.changes, "--out", folder)
        load_night(cluster, folder / f"night{night}")
        layered, cost = timed(cluster, "run", job_file)
        print(f"night {night}: {cost}", json.loads(cluster("report", layered, "--json"))["full_because"], flush=True)

    def reweigh(label, prior):
        job_file.write_text(re.sub(r"(?m)^prior: *(\S+)", lambda old: f"prior: {float(old[1]) + prior}", text))
        job = run(cluster, label, job_file)
        job_file.write_text(text)
        return job

    cluster("verify", reweigh("new weights on layers", -1))
    jobs = {"layered": layered, "full": run(cluster, "full job", job_file, "--full")}
    for prior in (-2, -3, -4):
        reweigh("new weights", prior)
    compare(cluster, jobs, "matches", "pairs", "--min-score", re.search(r"(?m)^threshold: *(\S+)", text)[1])
    records = [f"--record={record}" for record in call(*generate, "--sample", 20).split()]
    compare(cluster, jobs, "20 records", "pairs", *records)
    compare(cluster, jobs, "verify", "verify")
    reweigh("weights that allow no factored page", -0.3)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scale")
    parser.add_argument("--marc", action="store_true", help="the MARC night; without it, no record is deleted")
    parser.add_argument("--layers", type=int, default=30)
    parser.add_argument("--changes", default="0.001")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(OWN_LAUNCHER, Path(scratch) / "cluster")
        try:
            cluster.start("--nodes", 5, "--threads", 1, "--memory", "1200m", "--base-port", options.port)
            measure(cluster, Path(scratch) / "night", options)
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
