#!/usr/bin/env python3
"""Prints what a load, a job and its entities cost five warm local nodes, in processor seconds. Linux only.

An input is a folder of MARC files with one source a file, a scale of the MARC night, or options
for `generate` in quotes, such as "--marc --giant 40000 --kind distinct". Generated records always
come from this checkout. The nodes use mutual TLS and keep three copies. Each step is charged
until the nodes are quiet again. Run the script under `taskset` to choose the cores.
"""
import argparse
import collections
import contextlib
import csv
import hashlib
import itertools
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from summary import max_over_mean, stages

OWN_LAUNCHER = Path(__file__).resolve().parent.parent / "bin/evenmatch"
SOURCE_PATTERN = "([^/]+?)(?:-part[0-9]+)?[.][^/]*$"
RECORD_FILES = ("*.mrc", "*.mrc.*", "*.jsonl")
RECORDS_IN_A_PART = 500_000
# Five idle nodes use about 0.2 cores together.
QUIET_CORES = 0.4
THREAD_KINDS = {"tasks": ("task-",), "calls": ("ForkJoinPool",), "compilers": ("C1 Compiler", "C2 Compiler"),
                "collector": ("GC Thread", "ParGC Thread", "VM Thread")}


def call(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False, **options)
    if done.returncode:
        sys.exit(f"{' '.join(map(str, command[:3]))} failed: {done.stderr[-2000:]}")
    return done.stdout


def children_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def digest(text):
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest(), "big")


class Cluster:
    def __init__(self, launcher, folder):
        self.launcher, self.folder, self.pids = launcher, folder, []
        self.disk = self.peak_disk = 0
        self.samples = []
        self.environment = os.environ | {"EVENMATCH_CLUSTER": str(folder / "cluster.yaml")}

    def __call__(self, *arguments, **options):
        return call(self.launcher, *arguments, env=self.environment, **options)

    def start(self, *options):
        self("cluster", "start", "--dir", self.folder, *options)
        self.pids = re.findall(r'"pid" *: *([0-9]+)', self("cluster", "status", "--dir", self.folder, "--json"))
        threading.Thread(target=self.watch_disk, daemon=True).start()
        threading.Thread(target=self.watch_seconds, daemon=True).start()

    def seconds(self):
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def parts(self):
        """The seconds so far of each thread of the THREAD_KINDS, and of each node in the kernel."""
        ticks = collections.Counter()
        for pid in self.pids:
            ticks["kernel", pid] = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[12])
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name, _, stat = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                    for kind, prefixes in THREAD_KINDS.items():
                        if name.startswith(prefixes):
                            ticks[kind, thread.name] = sum(map(int, stat.split()[11:13]))
        return collections.Counter({key: count / os.sysconf("SC_CLK_TCK") for key, count in ticks.items()})

    def wait_until_quiet(self):
        """Waits for two quiet seconds. Returns the nodes' total before them, and the cores used in them."""
        for _ in range(300):
            before = self.seconds()
            time.sleep(2)
            cores = (self.seconds() - before) / 2
            if cores < QUIET_CORES:
                return before, cores
        sys.exit("the nodes were not quiet after ten minutes")

    def watch_disk(self):
        """Keeps the size of the nodes' folders now and at its peak. It looks once a second."""
        while True:
            size = 0
            for folder, _, names in os.walk(self.folder):
                for name in names:
                    with contextlib.suppress(OSError):
                        size += os.stat(f"{folder}/{name}").st_blocks * 512
            self.disk, self.peak_disk = size, max(size, self.peak_disk)
            time.sleep(1)

    def watch_seconds(self):
        with contextlib.suppress(OSError):  # The nodes have stopped.
            while True:
                self.samples.append((time.time(), self.seconds()))
                time.sleep(0.05)

    def dearest_stages(self, report):
        """The nodes' seconds while each stage ran. Stages that overlap share those seconds equally."""
        spans, costs, walls = stages(report), collections.Counter(), collections.Counter()
        for (then, before), (now, after) in itertools.pairwise(self.samples[:]):
            running = [name for name, start, end in spans if start <= now - report["submitted_at"] / 1000 < end]
            costs.update({name: (after - before) / len(running) for name in running})
            walls.update({name: (now - then) / len(running) for name in running})
        return ", ".join(f"{name} {cost:.1f} ({cost / walls[name]:.1f})" for name, cost in costs.most_common(8))

    def measure(self, cost, *arguments, **options):
        """Runs a command and adds what it took to a counter."""
        parts = self.parts()
        nodes, client, start = self.seconds(), children_seconds(), time.monotonic()
        output = self(*arguments, **options)
        cost.update(wall=time.monotonic() - start, client=children_seconds() - client)
        total, cost["idle"] = self.wait_until_quiet()
        cost.update(nodes=total - nodes)
        for (kind, _), seconds in (self.parts() - parts).items():
            cost[kind] += seconds
        return output.strip()


def shares(cost):
    """A step's seconds by kind of thread, and those of all threads in the kernel."""
    return ", ".join(f"{kind} {cost[kind]:.1f}" for kind in (*THREAD_KINDS, "kernel") if cost[kind])


def record_files(folder):
    return sorted(path for pattern in RECORD_FILES for path in Path(folder).glob(pattern))


def load(cluster, dataset, source, scratch, cost):
    """Loads an input. Returns its number of pairs if the generator knows it."""
    def load_folder(folder):
        cluster.measure(cost, "load", dataset, *record_files(folder), "--source-pattern", SOURCE_PATTERN)

    if Path(source).is_dir():
        load_folder(source)
        return None
    night = [OWN_LAUNCHER, "generate", *(source.split() if "--" in source else ["--marc", "--scale", source])]
    totals = json.loads(call(*night))
    # One part at a time, so that the whole input is never on the disk.
    parts = -(-totals["records"] // RECORDS_IN_A_PART)
    for part in range(parts):
        call(*night, "--parts", parts, "--part", part, "--out", scratch / "part")
        load_folder(scratch / "part/records")
        shutil.rmtree(scratch / "part")
    return totals["pairs"]


def checksums(matches, entities):
    """Sums of hashes, which depend neither on the order of the rows nor on the entities' names."""
    with open(matches) as file:
        rows = csv.DictReader(file)
        of_matches = sum(digest(f"{row['id_l']} {row['id_r']} {float(row['score'])}") for row in rows)
        count = max(rows.line_num - 1, 0)
    members = collections.Counter()
    with open(entities) as file:
        for row in csv.DictReader(file):
            members[row["entity_id"]] += digest(row["id"])
    of_entities = sum(digest(str(total)) for total in members.values())
    return f"{count:,} matches {of_matches % 2**64:016x}, {len(members):,} entities {of_entities % 2**64:016x}"


def run(cluster, dataset, source, job_file, scratch):
    def show(step):
        cost = costs[step]
        print(f"{dataset} {step}: nodes {cost['nodes']:.1f} s ({shares(cost)}), client {cost['client']:.1f} s,",
              f"wall {cost['wall']:.1f} s, then idle at {cost['idle']:.2f} cores", flush=True)

    costs = collections.defaultdict(collections.Counter)
    disk_before = cluster.peak_disk = cluster.disk
    expected = load(cluster, dataset, source, scratch, costs["load"])
    show("load")
    text = re.sub(r"(?m)^dataset:.*$", f"dataset: {dataset}", job_file)
    full = ["--full"] if "--full" in cluster("run", "--help") else []
    job = cluster.measure(costs["job"], "run", *full, "-", input=text)
    show("job")
    cluster.measure(costs["entities"], "entities", job, "--out", scratch / f"{dataset}-entities.csv")
    show("entities")

    report = json.loads(cluster("report", job, "--json"))
    records, pairs, seconds = report["records"], report["pairs"], costs["job"]["nodes"]
    print(f"{dataset}: {records:,} records, {pairs:,} pairs,",
          f"balance {max_over_mean([worker['comparisons'] for worker in report['workers']]):.3f},",
          f"{report['result_bytes'] / (pairs or 1):.3f} bytes a pair,",
          f"peak disk {(cluster.peak_disk - disk_before) / 1e6:,.0f} MB,",
          f"job {seconds / records * 1e6:.1f} µs a record or {seconds / (pairs or 1) * 1e9:.1f} ns a pair", flush=True)
    print(f"{dataset} stages, with busy cores: {cluster.dearest_stages(report)}", flush=True)
    if expected not in (None, pairs):
        sys.exit(f"WRONG: the generator counts {expected:,} pairs")
    return job


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("inputs", nargs="+", metavar="INPUT", help="measured in turn, each as a data set of its own")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another checkout's bin/evenmatch")
    parser.add_argument("--job", type=Path, help="a job file, whose data set is replaced; default: the launcher's preset")
    parser.add_argument("--warm", default="--marc --scale 0.0001 --seed 2", metavar="INPUT",
                        help="what the new nodes run first; default: '%(default)s'")
    parser.add_argument("--unchecked", action="store_true", help="leave out the checksums, which are slow on millions of records")
    parser.add_argument("--port", default=7400, help="the first of ten ports")
    parser.add_argument("--nodes", type=int, default=5, help="fewer than five keep fewer copies; default: %(default)s")
    parser.add_argument("--threads", default=2, help="of each node; default: %(default)s")
    parser.add_argument("--memory", default="2g", help="of each node; default: %(default)s")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(options.launcher, scratch / "cluster")
        job_file = options.job.read_text() if options.job else cluster("preset", "marc21", "--dataset", "any")
        try:
            cluster.start("--base-port", options.port, "--threads", options.threads, "--memory", options.memory,
                          "--nodes", options.nodes, "--tolerate", min(2, (options.nodes - 1) // 2))
            print(f"start: nodes {cluster.wait_until_quiet()[0]:.1f} s, with their warm-up", flush=True)
            run(cluster, "first", options.warm, job_file, scratch)
            for number, source in enumerate(options.inputs, 1):
                dataset = f"input{number}"
                print(f"{dataset} is {source}", flush=True)
                job = run(cluster, dataset, source, job_file, scratch)
                if options.unchecked:
                    continue
                threshold = re.search(r"(?m)^threshold: *([-0-9.]+)", job_file)
                matches = scratch / f"{dataset}-matches.csv"
                cluster("pairs", job, f"--min-score={threshold[1] if threshold else 0}", "--out", matches)
                print(f"{dataset} answers:", checksums(matches, scratch / f"{dataset}-entities.csv"), flush=True)
                cluster.wait_until_quiet()
        finally:
            cluster("cluster", "stop", "--dir", cluster.folder)


if __name__ == "__main__":
    main()
