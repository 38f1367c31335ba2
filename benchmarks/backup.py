#!/usr/bin/env python3
"""Times backups, a restore and a job beside a backup on five warm local nodes, and sizes a second night's backup."""
import argparse
import json
import shutil
import signal
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files


def timed(cluster, *arguments):
    start = time.monotonic()
    return cluster(*arguments).strip(), time.monotonic() - start


def copy(cluster, label, *arguments):
    output, seconds = timed(cluster, *arguments, "--json")
    done = json.loads(output)
    print(f"{label}: {done['copied_files']:,} of {done['files']:,} files, {done['copied_bytes'] / 1e6:,.1f} of",
          f"{done['bytes'] / 1e6:,.1f} MB in {seconds:.2f} s, {done['copied_bytes'] / 1e6 / seconds:,.0f} MB/s", flush=True)
    return done["copied_bytes"]


def play_night(cluster, folder, records, *night):
    call(OWN_LAUNCHER, "generate", *night, "--out", folder)
    cluster("load", "night", *record_files(folder / records), "--source-pattern", SOURCE_PATTERN)
    shutil.rmtree(folder / records)
    job = cluster("run", folder / "job.yaml").strip()
    cluster("publish", job)
    cluster.wait_until_quiet()
    return job


def time_jobs(cluster, scratch, repeats):
    """Each backup beside a job is a first one, which copies everything."""
    times = {False: [], True: []}
    for beside in (False, True) * repeats:
        with ThreadPoolExecutor() as threads:
            backup = threads.submit(copy, cluster, "backup beside a job", "backup", scratch / "beside") if beside else None
            job, seconds = timed(cluster, "run", "--full", scratch / "first/job.yaml")
        times[beside].append(round(seconds, 2))
        cluster("drop", "job", job)
        if backup:
            backup.result()
            shutil.rmtree(scratch / "beside")
        cluster.wait_until_quiet()
    print(f"job alone {times[False]} s, beside a backup {times[True]} s:",
          f"{statistics.median(times[True]) / statistics.median(times[False]):.3f} times as long", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--night", default="--marc --scale 0.001", help="options for `generate`; default: %(default)s")
    parser.add_argument("--target", help="a new s3:// prefix; default: a temporary folder")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--port", type=int, default=7400, help="the first of ten ports")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratch, night = Path(folder), options.night.split()
        target = options.target or scratch / "backups"
        nodes = "--base-port", options.port, "--threads", 2, "--memory", "2g"
        cluster = Cluster(OWN_LAUNCHER, scratch / "origin")
        try:
            cluster.start(*nodes)
            play_night(cluster, scratch / "first", "records", *night)
            first = copy(cluster, "first backup", "backup", target)
            job = play_night(cluster, scratch / "second", "night1/changes", *night, "--night", 1, "--changes", 0.001)
            print(f"the second backup copies {copy(cluster, 'second backup', 'backup', target) / first:.2%} of the first")
            time_jobs(cluster, scratch, options.repeats)
            published = sorted(cluster("published", "night").splitlines())
            cluster("cluster", "stop", "--dir", cluster.folder)
            shutil.rmtree(cluster.folder)

            cluster = Cluster(OWN_LAUNCHER, scratch / "restored")
            cluster.start(*nodes)
            copy(cluster, "restore", "restore", target)
            cluster("verify", job)
            if sorted(cluster("published", "night").splitlines()) != published:
                sys.exit("WRONG: the restored publication differs")
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
