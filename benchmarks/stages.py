#!/usr/bin/env python3
"""Shows what each stage of some jobs waited for, from the logs of nodes that ran with EVENMATCH_LOG_LEVEL=DEBUG.

A line has a stage's first start and last end in seconds, then a task's mean milliseconds of fetching, reading,
computing and saving on the other nodes, then the watched node's ended and cancelled attempts, and then the node
and the milliseconds of the attempt that ended last.
"""
import argparse
import re
import statistics
from collections import defaultdict, namedtuple
from datetime import datetime
from pathlib import Path

ATTEMPT = re.compile(r"^(\S+)Z DEBUG node=(\S+) job=(\S+) task=(\S+)/\d+ RunningTask: (\w+) after (\d+) ms: (.*)", re.M)
Attempt = namedtuple("Attempt", "end start node stage ended steps")


def attempts_by_job(logs):
    """Takes the texts of logs."""
    jobs = defaultdict(list)
    for log in logs:
        for time, node, job, stage, how, millis, steps in ATTEMPT.findall(log):
            end = datetime.fromisoformat(time + "+00:00").timestamp()
            jobs[job].append(Attempt(end, end - int(millis) / 1000, node, stage, how == "ended", list(map(int, re.findall(r"\d+", steps)))))
    return jobs


def show(attempts, watched):
    zero = min(attempt.start for attempt in attempts)
    stages = defaultdict(list)
    for attempt in sorted(attempts, key=lambda attempt: attempt.start):
        stages[attempt.stage].append(attempt)
    for stage, tried in stages.items():
        last = max(attempt for attempt in tried if attempt.ended)
        means = map(statistics.mean, zip(*(attempt.steps for attempt in tried if attempt.ended and attempt.node != watched)))
        own = [attempt.ended for attempt in tried if attempt.node == watched]
        print(stage, f"{tried[0].start - zero:.1f}-{last.end - zero:.1f}", "/".join(f"{mean:.0f}" for mean in means),
              f"{own.count(True)}+{own.count(False)}", last.node, "/".join(map(str, last.steps)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="a folder with the nodes' logs")
    parser.add_argument("watched", help="a node's name")
    parser.add_argument("jobs", nargs="+")
    options = parser.parse_args()
    found = attempts_by_job(log.read_text() for log in options.logs.glob("*.log"))
    for name in options.jobs:
        print(name)
        show(found[name], options.watched)
