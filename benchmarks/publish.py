#!/usr/bin/env python3
"""Prints what `publish` costs five warm local nodes, and how fast they answer look-ups. Linux only.

An input is options for `generate` in quotes, such as "--marc --scale 0.001", or a folder of MARC files.
The figures are processor seconds, measured as by cost.py. The job's entities are charged apart.
"""
import argparse
import collections
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files

CHANGES = 0.001


def load(cluster, dataset, source, night, scratch):
    """Loads a night's changes, and returns the job file. A folder's later nights only delete records."""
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
    cluster("load", dataset, *record_files(folder / ("changes" if night else "records")), "--source-pattern", SOURCE_PATTERN)
    job_file = None if night else (out / "job.yaml").read_text()
    shutil.rmtree(out)
    return job_file


def play(cluster, dataset, source, nights, scratch):
    job_file = full_job = None
    for night in range(nights + 1):
        job_file = load(cluster, dataset, source, night, scratch) or job_file
        cluster.wait_until_quiet()
        costs = collections.defaultdict(collections.Counter)
        job = cluster.measure(costs["job"], "run", "-", input=job_file)
        start = cluster.seconds()
        # It has the entities computed, and exports none.
        look_ups(cluster, f"jobs/{job}/entities/parts")
        costs["entities"].update(nodes=cluster.wait_until_quiet()[0] - start)
        cluster.measure(costs["publish"], "publish", job)
        full_job = full_job or costs["job"]["nodes"]
        print(f"{source}, night {night}:",
              ", ".join(f"{step} {cost['nodes']:.1f} s ({cost['nodes'] / full_job:.0%})" for step, cost in costs.items()), flush=True)
    return job_file


def look_ups(cluster, *arguments):
    root = Path(cluster.launcher).parent.parent
    jar = next(jar for jar in (root / "target/evenmatch.jar", root / "evenmatch.jar") if jar.exists())
    return call(Path(os.environ["JAVA_HOME"]) / "bin/java", "-XX:+UseSerialGC", "-cp", jar,
                Path(__file__).with_name("LookUpLoad.java"), cluster.folder / "read-only.yaml", *arguments).strip()


def serve(cluster, dataset, job_file, rate, scratch):
    table = scratch / "published.tsv"
    cluster("published", dataset, "--out", table)
    print("look-ups:", look_ups(cluster, dataset, table, rate, 40), sep="\n", flush=True)
    with subprocess.Popen([cluster.launcher, "run", "--full", "-"], env=cluster.environment, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as job:
        job.stdin.write(job_file)
        job.stdin.close()
        answer = look_ups(cluster, dataset, table, rate, 10)
        print("during a job:" if job.poll() is None else "during and after a job:", answer, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("inputs", nargs="+", metavar="INPUT")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another build's bin/evenmatch")
    parser.add_argument("--nights", type=int, default=1, help="after the first, each with 0.1%% changed")
    parser.add_argument("--rate", type=int, help="then look up so many entities a second in the last input")
    parser.add_argument("--warm", default="--scale 0.001 --seed 2", metavar="INPUT", help="default: '%(default)s'")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(options.launcher, scratch / "cluster")
        try:
            cluster.start("--base-port", options.port, "--threads", 2, "--memory", options.memory)
            for number, source in enumerate([options.warm, *options.inputs]):
                job_file = play(cluster, f"set{number}", source, options.nights, scratch)
            if options.rate:
                serve(cluster, f"set{number}", job_file, options.rate, scratch)
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
