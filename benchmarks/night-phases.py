#!/usr/bin/env python3
"""Prints where the machines' time went in night.sh, as Markdown. The nodes must have run with EVENMATCH_LOG_LEVEL=DEBUG.

A row is a step that all machines take, or a stage of a run. It tells when half, 90% and all of the machines had
finished it, in seconds from the start of the step or run. The shares are those of the machines' cores from the row's start
to the 90%, whatever else ran then: in the node's own code, in the kernel and other programs, waiting for a disk, and idle.
A stage's row goes on with the shares of its tasks' time, and compares the last machine with the median one.
"""
import argparse
import gzip
import statistics
from collections import defaultdict
from pathlib import Path

from machines import DISK, IDLE, MACHINE, NODE_USER, STOLEN, USAGE_WIDTH, rows, samples, seconds
from stages import attempts_by_job

FETCHING, READING, COMPUTING, SAVING = range(4)


def rank(values, share):
    return sorted(values)[min(int(len(values) * share), len(values) - 1)]


def percents(parts):
    return "; ".join(f"{100 * part / (sum(parts) or 1):.0f}" for part in parts)


def timing(zero, start, ends, usages):
    most = rank(ends, 0.9)
    busy, own, disk, idle, stolen = (sum(seconds(usage, column, start, most) for usage in usages)
                                     for column in (MACHINE, NODE_USER, DISK, IDLE, STOLEN))
    times = (start, rank(ends, 0.5), most, max(ends))
    return [len(ends), *(f"{time - zero:.1f}" for time in times), percents([own, max(busy - own, 0) + stolen, disk, idle])]


def total(attempts, step):
    return sum(attempt.steps[step] for attempt in attempts) / 1000


def stage_row(zero, attempts, usages):
    nodes = defaultdict(list)
    for attempt in attempts:
        nodes[attempt.node].append(attempt)
    ends = {node: max(attempt.end for attempt in own) for node, own in nodes.items()}
    steps = [total(attempts, step) for step in (COMPUTING, FETCHING, READING, SAVING)]
    queued = max(sum(attempt.end - attempt.start for attempt in attempts) - sum(steps), 0)
    last = max(ends, key=ends.get)
    final = max(nodes[last])
    usual = statistics.median(total(own, COMPUTING) for own in nodes.values())
    why = (f"{last}: {len(nodes[last])} tasks for {statistics.median(map(len, nodes.values())):.0f},"
           f" computed {total(nodes[last], COMPUTING):.1f} s for {usual:.1f}; its last began at {final.start - zero:.1f}: "
           + "/".join(f"{final.steps[step] / 1000:.1f}" for step in (COMPUTING, FETCHING, READING, SAVING)))
    return [*timing(zero, min(attempt.start for attempt in attempts), list(ends.values()), usages),
            f"{steps[0]:.0f}", percents([*steps, queued]), why]


def show(*cells):
    print("|", " | ".join(map(str, cells)), "|")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", nargs="+", type=Path, metavar="FOLDER", help="each machine's --out, after `collect`")
    folders = parser.parse_args().folders
    usages = [samples(folder / "usage.gz", USAGE_WIDTH) for folder in folders]

    header = ("phase", "machines", "start", "half", "90%", "last", "cores: node; kernel and others; disk; idle",
              "seconds of computing", "tasks: computing; fetching; reading; saving; queued", "the last machine")
    show(*header)
    show(*["---"] * len(header))
    steps = defaultdict(list)
    for folder in folders:
        for name, start, end in rows(folder / "steps.gz"):
            steps[name].append((float(start), float(end), folder.name))
    for name, spans in steps.items():
        if len(spans) > 1:
            zero = min(spans)[0]
            show(name, *timing(zero, zero, [end for _, end, _ in spans], usages), "", "", max(spans, key=lambda span: span[1])[2])

    runs = attempts_by_job(gzip.decompress((folder / "tasks.gz").read_bytes()).decode() for folder in folders)
    for run, attempts in sorted(runs.items(), key=lambda item: min(item[1])):
        stages = defaultdict(list)
        for attempt in sorted(attempts, key=lambda attempt: attempt.start):
            if attempt.ended:
                stages[attempt.stage].append(attempt)
        zero = min(attempt.start for attempt in attempts)
        for stage, ended in stages.items():
            show(f"{run} {stage}", *stage_row(zero, ended, usages))

    look_ups = [1000 * float(time) for folder in folders for file in folder.glob("entity") for time in file.read_text().split()]
    if look_ups:
        print(f"\n{len(look_ups):,} look-ups of an entity: median {rank(look_ups, 0.5):.1f} ms, slowest 1% from {rank(look_ups, 0.99):.1f} ms")


if __name__ == "__main__":
    main()
