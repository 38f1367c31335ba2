#!/usr/bin/env python3
"""Prints what loads cost five local nodes, in processor time a record and by kind of thread. Linux only.

An input is a folder with one dump a source, or several folders joined by commas: those of later nights.
Each input is loaded several times, each time into a new data set. The figures are measured as by cost.py.
"""
import argparse
import collections
import json
import signal
import sys
import tempfile
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, record_files, shares


def load(cluster, dataset, folder):
    cost = collections.Counter()
    cluster.measure(cost, "load", dataset, *record_files(folder), "--replace", "--source-pattern", SOURCE_PATTERN)
    records = json.loads(cluster("datasets", dataset, "--json"))["live"]
    print(f"{folder}: {cost['nodes'] / records * 1e6:.1f} µs a record; nodes {cost['nodes']:.1f} s ({shares(cost)}),",
          f"client {cost['client']:.1f} s, wall {cost['wall']:.1f} s, then idle at {cost['idle']:.2f} cores", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("inputs", nargs="+", metavar="INPUT")
    parser.add_argument("--times", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another checkout's bin/evenmatch")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--threads", default=2, help="of each node; default: %(default)s")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options.launcher, Path(folder) / "cluster")
        try:
            cluster.start("--base-port", options.port, "--threads", options.threads, "--memory", options.memory)
            print(f"start: nodes {cluster.wait_until_quiet()[0]:.1f} s", flush=True)
            for nights in options.inputs:
                for _ in range(options.times):
                    for night in nights.split(","):
                        load(cluster, "books", night)
                    cluster.measure(collections.Counter(), "drop", "dataset", "books")
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
