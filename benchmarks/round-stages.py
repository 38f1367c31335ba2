#!/usr/bin/env python3
"""Shows where the time of rounds goes, from nodes' logs at level DEBUG.

usage: round-stages.py FROM TO LOG...    with times such as 09:15:00, in UTC
"""

import collections
import datetime
import gzip
import re
import statistics
import sys

EVENT = re.compile(r"(\S+)Z \w+ +node=\S+ (?:job=(\S+) (.*)|Coordinator: (\S+) (is committed))")
STAGE = re.compile(r"stage (started|ended)\W+(\S+)")
TASK_PARTS = ("all", "fetching", "reading", "computing", "saving")


def read_runs(paths):
    """Each run's events, in order."""
    runs = collections.defaultdict(list)
    for path in paths:
        with (gzip.open if path.endswith(".gz") else open)(path, "rt") as lines:
            for found in filter(None, map(EVENT.match, lines)):
                moment = datetime.datetime.fromisoformat(found[1])
                runs[found[2] or found[4]].append((moment, found[3] or found[5]))
    return {run: sorted(events) for run, events in runs.items()}


def spread(values):
    values = sorted(values)
    middle, tail = statistics.median(values), values[len(values) * 9 // 10]
    return f"{len(values)} times: median {middle:.0f}, 90% {tail:.0f}, longest {values[-1]:.0f}"


def main(first, last, *paths):
    millis = collections.defaultdict(list)
    tasks = collections.defaultdict(lambda: [0] * len(TASK_PARTS))
    for run, events in read_runs(paths).items():
        start = events[0][0]
        if run.startswith("rehearsal-") or not first <= f"{start:%H:%M:%S}" < last:
            continue
        kind, began = run.rsplit("-", 1)[0], {}
        end = next((moment for moment, text in events if text == "is committed"), events[-1][0])
        millis[kind, ""].append((end - start).total_seconds() * 1000)
        for moment, text in events:
            if stage := STAGE.search(text):
                if stage[1] == "started":
                    began[stage[2]] = moment
                elif stage[2] in began:
                    millis[kind, stage[2]].append((moment - began[stage[2]]).total_seconds() * 1000)
            elif "phase: commit" in text:
                millis[kind, "commit"].append((end - moment).total_seconds() * 1000)
            elif "RunningTask: ended" in text:
                parts = map(int, re.findall(r"\d+", text.split("after")[1]))
                tasks[kind] = [total + part for total, part in zip(tasks[kind], parts)]
    for kind, stage in sorted(millis, key=lambda key: (key[0], -sum(millis[key]))):
        print(f"{'  ' + stage if stage else kind}, ms, {spread(millis[kind, stage])}")
        if not stage:
            count = len(millis[kind, ""])
            shares = (f"{total / count:.0f} {part}" for part, total in zip(TASK_PARTS, tasks[kind]))
            print("  its tasks, mean ms:", ", ".join(shares))


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
