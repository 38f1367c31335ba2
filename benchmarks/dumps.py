#!/usr/bin/env python3
"""Prints what nights of whole dumps cost five warm local nodes, in processor seconds and stored bytes. Linux only.

Each night loads every source with --replace. The nodes first run two nights of a third of the
scale on another data set. Run the script under `taskset` to choose the cores.
"""
import argparse
import collections
import json
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files


def stored_bytes(cluster):
    return sum(path.stat().st_size for path in cluster.folder.glob("**/store/files/*"))


def run_night(cluster, dataset, generate, night, options, scratch):
    """Returns the cost of each step."""
    folder = scratch / "night"
    later = ["--night", night, "--changes", options.changes, "--dumps"] if night else []
    totals = json.loads(call(OWN_LAUNCHER, "generate", *generate, *later, "--dataset", dataset, "--parts", 4, "--out", folder))
    files = record_files(folder / (f"night{night}/records" if night else "records"))
    costs = collections.defaultdict(collections.Counter)
    cluster.measure(costs["load"], "load", dataset, *files, "--source-pattern", SOURCE_PATTERN, "--replace")
    if not options.load_only:
        job = cluster.measure(costs["job"], "run", folder / "job.yaml")
        cluster.measure(costs["entities"], "entities", job, "--out", folder / "entities.csv")
        report = json.loads(cluster("report", job, "--json"))
        if any(report[count] != totals[count] for count in ("records", "pairs")):
            sys.exit(f"WRONG: the generator counts {totals['records']:,} records and {totals['pairs']:,} pairs")
    shutil.rmtree(folder)
    return costs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scale", type=float)
    parser.add_argument("--marc", action="store_true", help="the MARC night")
    parser.add_argument("--changes", default=0.001, help="default: %(default)s")
    parser.add_argument("--nights", type=int, default=2, help="after the first; default: %(default)s")
    parser.add_argument("--load-only", action="store_true", help="leaves out the job and its entities")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another checkout's bin/evenmatch")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    kind = ["--marc"] if options.marc else []
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(options.launcher, scratch / "cluster")
        try:
            cluster.start("--base-port", options.port, "--threads", 2, "--memory", "2g")
            for night in range(2):
                run_night(cluster, "warm", [*kind, "--scale", f"{options.scale / 3:f}", "--seed", 2], night, options, scratch)
            before = stored_bytes(cluster)
            for night in range(options.nights + 1):
                costs = run_night(cluster, "night", [*kind, "--scale", f"{options.scale:f}"], night, options, scratch)
                steps = (f"{step} {cost['nodes']:.1f} s (wall {cost['wall']:.1f})" for step, cost in costs.items())
                print(f"night {night}: {', '.join(steps)}, store {(stored_bytes(cluster) - before) / 1e6:,.1f} MB", flush=True)
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
