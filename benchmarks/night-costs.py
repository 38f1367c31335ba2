#!/usr/bin/env python3
"""Prints what each step of night.sh cost all machines together. The machines' clocks must agree.

A step lasts from its first start on any machine to its last end. The machines' processor seconds
include the nodes', and also those of the generator, the clients and the network.
"""
import argparse
import gzip
import json
from pathlib import Path

from machines import MACHINE, NODE, USAGE_WIDTH, around, rows, samples, seconds
from summary import max_over_mean


def peak_gb(disk, start, end):
    if not disk or disk[-1][0] < start - 10:
        return 0
    return max(mib for _, mib in around(disk, start, end)) * 2**20 / 1e9


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", nargs="+", type=Path, metavar="FOLDER", help="each machine's --out, after `collect`")
    folders = parser.parse_args().folders

    steps = {}
    for folder in folders:
        for name, *times in rows(folder / "steps.gz"):
            steps.setdefault(name, []).extend(map(float, times))
    usages = [samples(folder / "usage.gz", USAGE_WIDTH) for folder in folders]
    disks = [samples(folder / "disk.gz", 2) for folder in folders]
    reports = {file.name.removesuffix(".json.gz"): file for folder in folders for file in folder.glob("*.json.gz")}
    kills = [(float(time), folder.name) for folder in folders for file in folder.glob("killed") for time in file.read_text().split()]

    print(f"{len(folders)} machines. Disk is the sum of the nodes' peaks, and then the highest peak.")
    for start, end, name in sorted((min(times), max(times), name) for name, times in steps.items()):
        nodes, machines = (sum(seconds(usage, column, start, end) for usage in usages) for column in (NODE, MACHINE))
        peaks = [peak_gb(disk, start, end) for disk in disks]
        print(f"{name}: {end - start:.1f} s; nodes {nodes:,.0f} processor s ({nodes / 3600:.2f} h),",
              f"machines {machines:,.0f}; disk {sum(peaks):,.2f} GB, {max(peaks):.2f} GB")
        kind, _, label = name.partition(":")
        if kind in ("full", "next"):
            report = json.loads(gzip.decompress(reports[label].read_bytes()))
            balance = max_over_mean([worker["comparisons"] for worker in report["workers"]])
            print(f"  {report['job']}: {report['seconds']['total']:.1f} s until its commit, max/mean comparisons {balance:.3f}")
            for time, machine in kills:
                if start <= time <= end:
                    print(f"  {machine} was killed at {time - report['submitted_at'] / 1000:.1f} s")


if __name__ == "__main__":
    main()
