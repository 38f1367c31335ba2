#!/usr/bin/env python3
"""Prints what later nights cost five warm local nodes, as shares of the first night. Linux only.

A night is options for `generate` in quotes, such as "--marc --scale 0.001". The figures are processor
seconds, measured as by cost.py. After the last night of each share, a full job must give the same answers.
"""
import argparse
import collections
import json
import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, Cluster, call, record_files
from summary import max_over_mean


def sorted_digest(file):
    return call("bash", "-c", 'set -o pipefail; LC_ALL=C sort --buffer-size=2G "$0" | sha256sum', file)


class Nights:
    """One data set, night after night."""

    def __init__(self, cluster, scratch, dataset, night, first):
        self.cluster, self.scratch, self.dataset, self.first = cluster, scratch, dataset, first
        self.generate = [OWN_LAUNCHER, "generate", *night.split(), "--dataset", dataset]
        self.costs = collections.defaultdict(collections.Counter)
        self.jobs, self.job_file = [], ""

    def load(self, *later):
        """Sends whole dumps, unless the options ask for a night's changes."""
        out = self.scratch / "night"
        self.totals = json.loads(call(*self.generate, *later, "--out", out))
        self.job_file = self.job_file or (out / "job.yaml").read_text()
        folder = next(out.glob("night*"), out)
        dumps = record_files(folder / "records")
        files = [*dumps, "--replace"] if dumps else record_files(folder / "changes")
        self.cluster.measure(self.costs["load"], "load", self.dataset, *files, "--source-pattern", SOURCE_PATTERN)
        for ids in sorted(folder.glob("deleted/*")) if not dumps else []:
            self.cluster("delete", self.dataset, ids, "--source", re.match(SOURCE_PATTERN, ids.name)[1])
        shutil.rmtree(out)
        self.cluster.wait_until_quiet()

    def run(self, title, *options, job_file=None):
        job = self.cluster.measure(self.costs["job"], "run", *options, "-", input=job_file or self.job_file)
        self.cluster.measure(self.costs["entities"], "entities", job, "--out", self.scratch / "entities.csv")
        self.jobs.append(job)
        self.report = report = json.loads(self.cluster("report", job, "--json"))
        if any(report[count] != self.totals[count] for count in ("records", "pairs")):
            sys.exit(f"WRONG: {job} has {report['records']:,} records and {report['pairs']:,} pairs")
        seconds = {step: cost["nodes"] for step, cost in self.costs.items()}
        if "load" in seconds:
            seconds["all"] = sum(seconds.values())
        self.costs.clear()
        shares = (f"{step} {cost:.1f} s ({cost / self.first.setdefault(step, cost):.1%})" for step, cost in seconds.items())
        comparisons = [worker["comparisons"] for worker in report["workers"]]
        print(f"{self.dataset}, {title}: {', '.join(shares)}; store {self.stored_bytes() / 1e6:,.1f} MB;",
              f"{report['changed_records']:,} changed," if report["parent"] else f"full as {report['full_because']},",
              f"{sum(comparisons):,} comparisons", f"at {max_over_mean(comparisons):.2f}" if any(comparisons) else "", flush=True)
        print(f"  stages: {self.cluster.dearest_stages(report)}", flush=True)

    def stored_bytes(self):
        return sum(file.stat().st_size for file in self.cluster.folder.glob("*/store/files/*") if file.exists())

    def answers(self):
        matches = self.scratch / "matches.csv"
        self.cluster("pairs", self.jobs[-1], f"--min-score={self.report['threshold']}", "--out", matches)
        self.cluster.wait_until_quiet()
        return self.report["scores"], sorted_digest(matches), sorted_digest(self.scratch / "entities.csv")

    def play(self, share, nights, check):
        self.load()
        self.run("first night", "--full")
        self.run("nothing changed")
        self.run("new weights", job_file=re.sub(r"weight: (\d+)", lambda old: f"weight: {int(old[1]) + 1}", self.job_file, count=1))
        self.cluster("drop", "job", self.jobs.pop())
        for night in range(1, nights + 2):
            dumps = ["--dumps"] if night > nights else []
            self.load("--night", night, "--changes", share, *dumps)
            self.run(f"night {night}, {share:.2%} changed" + (" in dumps" if dumps else ""))
        built = check and self.answers()
        self.run("the same in full", "--full")
        if check and built != self.answers():
            sys.exit("WRONG: the full job gives other answers")
        for job in self.jobs:
            self.cluster("drop", "job", job)
        self.cluster("drop", "dataset", self.dataset)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("night", metavar="NIGHT")
    parser.add_argument("--changes", type=float, nargs="+", default=[0.001, 0.01], metavar="SHARE")
    parser.add_argument("--nights", type=int, default=2, help="of deltas for each share, before one of dumps")
    parser.add_argument("--warm", metavar="NIGHT", help="what the new nodes play first; default: another seed")
    parser.add_argument("--unchecked", action="store_true", help="compare only the counts of records and pairs")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--threads", default=2, help="of each node; default: %(default)s")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(OWN_LAUNCHER, scratch / "cluster")
        try:
            cluster.start("--base-port", options.port, "--threads", options.threads, "--memory", options.memory)
            cluster.wait_until_quiet()
            Nights(cluster, scratch, "warm", options.warm or f"{options.night} --seed 2", {}).play(0.01, 1, False)
            for number, share in enumerate(options.changes, 1):
                Nights(cluster, scratch, f"set{number}", options.night, {}).play(share, options.nights, not options.unchecked)
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
