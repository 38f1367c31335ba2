#!/usr/bin/env python3
"""Prints the seconds of single commands, and checks their answers.

An input is a folder of MARC files with one source a file, or a scale of the MARC night. Five local
nodes sync, follow and serve it. With --tables, an input is a folder that training/sets.py wrote.
"""
import argparse
import collections
import csv
import itertools
import json
import math
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files

OVERRIDES = 1000


def timed(name, command, *arguments):
    start = time.monotonic()
    output = command(*arguments).strip()
    print(f"{name} {time.monotonic() - start:.2f}", end="; ", flush=True)
    return output


def read_ids(path):
    with open(path) as file:
        return {row["id"]: row["entity_id"] for row in csv.DictReader(file)}


def write_table(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


def groups(ids):
    members = collections.defaultdict(list)
    for record, entity in sorted(ids.items()):
        members[entity].append(record)
    return sorted(members.values())


def pairs(labels):
    return sum(math.comb(count, 2) for count in collections.Counter(labels).values())


def table(folder, scratch):
    files = sorted((folder / "data").iterdir())
    linked = json.loads((folder / "job.yaml").read_text()).get("entities", {}).get("one_per_source")
    link = "--link" if linked else "--no-link"
    timed("suggest", call, OWN_LAUNCHER, "suggest", *files, link)
    timed("dedupe", call, OWN_LAUNCHER, "dedupe", *files, link, "--out", scratch / "out")
    found, truth = read_ids(scratch / "out/entities.csv"), read_ids(folder / "truth.csv")
    assert found.keys() == truth.keys()
    right = pairs((entity, truth[record]) for record, entity in found.items())
    print(f"{len(found)} records, F1 {2 * right / (pairs(found.values()) + pairs(truth.values())):.3f}", flush=True)


def write_feeds(dataset, source, scratch):
    """Gives each source a folder with its files as changes."""
    if not Path(source).is_dir():
        call(OWN_LAUNCHER, "generate", "--marc", "--scale", source, "--out", scratch / "night")
        source = scratch / "night/records"
    feeds = {}
    for path in record_files(source):
        name = re.search(SOURCE_PATTERN, path.name)[1]
        feeds[name] = {"changes": f"feeds/{name}"}
        (scratch / "feeds" / name).mkdir(parents=True, exist_ok=True)
        (scratch / "feeds" / name / path.name).symlink_to(path.resolve())
    (scratch / "sources.yaml").write_text(json.dumps({"dataset": dataset, "sources": feeds}))
    return scratch / "sources.yaml"


def serve(cluster, dataset, entities):
    start = time.monotonic()
    with subprocess.Popen([cluster.launcher, "serve", dataset, "--port", "0"], env=cluster.environment,
                          stdout=subprocess.PIPE, text=True) as server:
        try:
            port = re.search(r":([0-9]+)/", server.stdout.readline())[1]
            print(f"serve {time.monotonic() - start:.2f}", flush=True)
            figures = call(sys.executable, Path(__file__).with_name("serve.py"), port, "--harvests", "marc21", "--searches", 150)
        finally:
            server.terminate()
    print(figures, end="", flush=True)
    assert figures.startswith(f"marc21: {entities} records")


def catalogue(cluster, dataset, source, scratch):
    def published():
        cluster("published", dataset, "--out", scratch / "published.csv")
        ids = read_ids(scratch / "published.csv")
        (scratch / "published.csv").unlink()
        return ids

    sources, job_file = write_feeds(dataset, source, scratch), scratch / "job.yaml"
    job_file.write_text(cluster("preset", "marc21", "--dataset", dataset))
    timed("sync", cluster, "sync", sources)
    timed("again", cluster, "sync", sources)
    timed("follow", cluster, "follow", job_file)
    followed = groups(published())
    cluster("follow", "--stop", dataset)
    cluster("drop", "publications", dataset)
    job = cluster("run", "--full", job_file).strip()
    cluster("entities", job, "--out", scratch / "entities.csv")
    assert followed == groups(read_ids(scratch / "entities.csv"))

    old = {record: f"old{number}" for number, group in enumerate(followed) for record in group}
    first = timed("--ids", cluster, "publish", job, "--ids", write_table(scratch / "old.csv", ("id", "entity_id"), old.items()))
    assert published() == old
    assert "old0" in timed("merged --entity", cluster, "merged", dataset, "--entity", "old0", "--format", "marcxml")
    timed("--survey", cluster, "sources", dataset, "--survey")

    cluster("follow", job_file, "--max-churn", 100)
    apart = list(itertools.islice((group[:2] for group in followed if len(group) > 1), OVERRIDES))
    decisions = write_table(scratch / "apart.csv", ("decision", "id_l", "id_r"), (("apart", *pair) for pair in apart))
    timed(f"{len(apart)} overrides", cluster, "override", dataset, "--file", decisions, "--published")
    ids = published()
    assert all(ids[left] != ids[right] for left, right in apart)
    timed("revert", cluster, "revert", dataset, "--to", first)
    assert published() == old
    print(f"{len(old)} records", end="; ")
    serve(cluster, dataset, len(followed))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", nargs="+", metavar="INPUT")
    parser.add_argument("--tables", action="store_true", help="time suggest and dedupe")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--threads", default=2, help="of each node; default: %(default)s")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratches = [Path(tempfile.mkdtemp(dir=folder)) for _ in options.inputs]
        if options.tables:
            for source, scratch in zip(options.inputs, scratches):
                table(Path(source), scratch)
            return
        cluster = Cluster(OWN_LAUNCHER, Path(folder, "cluster"))
        try:
            cluster.start("--base-port", options.port, "--threads", options.threads, "--memory", options.memory)
            cluster.wait_until_quiet()
            for number, (source, scratch) in enumerate(zip(options.inputs, scratches)):
                catalogue(cluster, f"input{number}", source, scratch)
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
