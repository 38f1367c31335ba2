#!/usr/bin/env python3
"""Prints what `publish` and `merged` cost warm local nodes. Linux only.

An input is options for `generate` in quotes, such as "--marc --scale 0.001", or a folder of MARC files.
The figures are processor seconds, measured as by cost.py. The job's entities are charged apart.
"""
import argparse
import collections
import itertools
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import latency
from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files

CHANGES = 0.001
SAMPLED = 0.0005


def source_of(file):
    return re.match(SOURCE_PATTERN, file.name)[1]


def load(cluster, dataset, source, night, scratch, sample):
    """Loads a night's changes, adds a few five-field records to a list, and returns the job file. A folder's later nights only delete records."""
    if Path(source).is_dir():
        if night == 0:
            cluster("load", dataset, *record_files(source), "--source-pattern", SOURCE_PATTERN)
        else:
            rows = cluster("published", dataset).splitlines()[1::round(1 / CHANGES)]
            for name, ids in itertools.groupby(sorted(row.rpartition(",")[0] for row in rows), lambda id: id.partition(":")[0]):
                (scratch / "ids.txt").write_text("".join(id.partition(":")[2] + "\n" for id in ids))
                cluster("delete", dataset, scratch / "ids.txt", "--source", name)
        return cluster("preset", "marc21", "--dataset", dataset)
    out = scratch / "night"
    later = ["--night", night, "--changes", CHANGES] if night else []
    call(cluster.launcher, "generate", *source.split(), *later, "--dataset", dataset, "--out", out)
    folder = next(out.glob("night*"), out)
    files = record_files(folder / ("changes" if night else "records"))
    cluster("load", dataset, *files, "--source-pattern", SOURCE_PATTERN)
    for ids in folder.glob("deleted/*"):
        cluster("delete", dataset, ids, "--source", source_of(ids))
    draw = random.Random(1)
    for file in (file for file in files if file.suffix == ".jsonl"):
        with open(file, "rb") as lines:
            drawn = [json.loads(line) for line in lines if draw.random() < SAMPLED]
        sample.extend((f"{source_of(file)}:{record['id']}", record) for record in drawn)
    draw.shuffle(sample)
    job_file = None if night else (out / "job.yaml").read_text()
    shutil.rmtree(out)
    return job_file


def play(cluster, dataset, source, nights, scratch):
    job_file = full_job = None
    sample = []
    merged = ["merged", dataset, "--format", "marc" if "--marc" in source or Path(source).is_dir() else "csv", "--out", os.devnull]
    for night in range(nights + 1):
        job_file = load(cluster, dataset, source, night, scratch, sample) or job_file
        cluster.wait_until_quiet()
        costs = collections.defaultdict(collections.Counter)
        job = cluster.measure(costs["job"], "run", "-", input=job_file)
        start = cluster.seconds()
        # It has the entities computed, and exports none.
        latency.Connection(cluster.folder)(f"jobs/{job}/entities/parts")
        costs["entities"].update(nodes=cluster.wait_until_quiet()[0] - start)
        cluster.measure(costs["publish"], "publish", job)
        if nights:
            cluster.measure(costs["merged"], *merged, *(["--since", night] if night else []))
        full_job = full_job or costs["job"]["nodes"]
        print(f"{source}, night {night}:",
              ", ".join(f"{step} {cost['nodes']:.1f} s ({cost['nodes'] / full_job:.0%})" for step, cost in costs.items()), flush=True)
    return job, sample


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("inputs", nargs="+", metavar="INPUT")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another build's bin/evenmatch")
    parser.add_argument("--nights", type=int, default=1, help="after the first, each with 0.1%% changed")
    parser.add_argument("--requests", type=int, help="with --nights 0, then time so many matches, and other requests, in the last input")
    parser.add_argument("--nodes", type=int, default=5, help="default: %(default)s")
    parser.add_argument("--threads", default=2, help="of each node; default: %(default)s")
    parser.add_argument("--warm", default="--scale 0.001 --seed 2", metavar="INPUT", help="default: '%(default)s'")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()
    if options.requests and options.nights:
        parser.error("--requests needs --nights 0")

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(options.launcher, scratch / "cluster")
        try:
            cluster.start("--base-port", options.port, "--nodes", options.nodes, "--tolerate", min(2, (options.nodes - 1) // 2),
                          "--threads", options.threads, "--memory", options.memory)
            for number, source in enumerate([options.warm, *options.inputs]):
                job, sample = play(cluster, f"set{number}", source, options.nights, scratch)
            if options.requests:
                latency.measure(cluster.folder, f"set{number}", job, sample[:options.requests])
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
