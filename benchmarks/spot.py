#!/usr/bin/env python3
"""Times jobs on cheap machines, which come, go and crawl, and checks each job's result. Linux only.

If there is a core for each node, each node is pinned to its own. Otherwise the nodes share the cores,
and the cores of a lost node serve the others, which flatters the times.
"""
import os
import random
import shutil
import signal
import statistics
import threading
import time

from fleet import SEEDS, main, until
from summary import max_over_mean

CORES = sorted(os.sched_getaffinity(0))
ROUNDS = int(os.environ.get("ROUNDS", 3))
SPARES = int(os.environ.get("SPARES", 8))


class Machines:
    """Gives each node of a fleet a core, and remembers the last job's report."""

    def __init__(self, fleet):
        self.fleet, self.cores, self.report = fleet, {}, {}
        self.pinned = len(CORES) >= fleet.options.nodes
        self.start_anywhere, fleet.start = fleet.start, self.start
        self.check_result, fleet.check = fleet.check, self.check

    def start(self, node, *settings):
        if self.pinned:
            self.cores[node] = min(set(CORES) - {self.cores[other] for other in self.fleet.processes})
            os.sched_setaffinity(0, [self.cores[node]])
        self.start_anywhere(node, *settings)
        os.sched_setaffinity(0, CORES)

    def check(self, job):
        self.report = self.check_result(job)
        return self.report

    def compute_nodes(self):
        return [node for node in self.fleet.processes if node >= SEEDS]

    def add_compute_nodes(self, count):
        for _ in range(count):
            self.fleet.start(max(self.fleet.settings) + 1, "--role=compute")

    def take_away(self, nodes):
        self.fleet.kill(nodes)
        for node in nodes:
            shutil.rmtree(self.fleet.folder / f"n{node}", ignore_errors=True)

    def await_members(self):
        until("the members", lambda: self.fleet.members() == self.fleet.members("up") == set(self.fleet.processes))

    def job(self, label, meanwhile=lambda job: None):
        self.await_members()
        return self.run(label, meanwhile)

    def run(self, label, meanwhile):
        job, seconds = self.fleet.job(label, meanwhile)
        scored = {int(worker["name"][1:]): worker["comparisons"] for worker in self.report["workers"]}
        print(f"  {job}: {self.report['seconds']}; max/mean comparisons {max_over_mean(list(scored.values())):.2f};",
              "percent of the pairs by node:", *(f"{100 * scored[node] / self.fleet.pairs:.1f}" for node in sorted(scored)), flush=True)
        return seconds

    def compare(self, label, meanwhile):
        """Alternates calm jobs with disturbed ones, on warm nodes."""
        self.job("first job")
        self.job("second job")
        times = [(self.job("calm job"), self.job(label, meanwhile)) for _ in range(ROUNDS)]
        calm = statistics.median(calm for calm, _ in times)
        print(f"{label}, over the median calm job:", *(f"{hit / calm:.2f}" for _, hit in times), flush=True)

    def ends_within(self, job, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if self.fleet.get(f"jobs/{job}").get("state") not in (None, "queued", "running"):
                return True
            time.sleep(max(0, min(0.3, end - time.monotonic())))
        return False


def with_compute_nodes(fleet):
    machines = Machines(fleet)
    fleet.create(SEEDS)
    machines.add_compute_nodes(fleet.options.nodes - SEEDS)
    return machines


def churn(fleet):
    """Five nodes store. A fifth of the others is killed and replaced every 15 s, from 5 s into the job."""
    def replace(job):
        gap = 5
        while not machines.ends_within(job, gap):
            if short := fleet.get("cluster").get("under_replicated"):
                raise SystemExit(f"FAILED: {short} files need healing")
            gone = chance.sample(machines.compute_nodes(), max(1, len(machines.compute_nodes()) // 5))
            machines.take_away(gone)
            machines.add_compute_nodes(len(gone))
            gap = 15

    chance = random.Random(1)
    machines = with_compute_nodes(fleet)
    machines.compare("job with churn", replace)
    if any(fleet.stored()[SEEDS:]):
        raise SystemExit("FAILED: a compute node holds a copy")


def silent(fleet):
    """Five nodes store. Every 3 s one of the others falls silent, and a warm spare that was frozen takes its place.
    The job must last several times that: on 32 cores, use --nodes 29 --scale 0.008 --memory 1g."""
    def send(node, how):
        fleet.processes[node].send_signal(how)

    def replace(job):
        due = time.monotonic() + chance.uniform(0, 3)
        while not machines.ends_within(job, due - time.monotonic()):
            due += 3
            spares.append(active.pop(chance.randrange(len(active))))
            send(spares[-1], signal.SIGSTOP)
            active.append(spares.pop(0))
            send(active[-1], signal.SIGCONT)

    chance = random.Random(1)
    machines = Machines(fleet)
    machines.pinned = False
    fleet.create(SEEDS)
    machines.add_compute_nodes(fleet.options.nodes - SEEDS + SPARES)
    nodes = machines.compute_nodes()
    until("the warm-up", lambda: all("warmed up" in (fleet.folder / f"n{node}.log").read_text() for node in nodes), 300)
    active, spares = nodes[SPARES:], nodes[:SPARES]
    for node in spares:
        send(node, signal.SIGSTOP)
    machines.await_members = lambda: until("the members", lambda: fleet.members("up") == {*range(SEEDS), *active})
    machines.compare("job with silent nodes", replace)


def vanish(fleet):
    """All compute nodes are killed in one job, join in the next, and fall silent in a third."""
    def kill(job):
        fleet.await_progress(job, 0.3)
        machines.take_away(machines.compute_nodes())

    def join(job):
        machines.ends_within(job, 1)
        machines.add_compute_nodes(fleet.options.nodes - SEEDS)

    def freeze(job):
        fleet.await_progress(job, 0.3)
        for node in machines.compute_nodes():
            fleet.processes[node].send_signal(signal.SIGSTOP)

    machines = with_compute_nodes(fleet)
    machines.job("first job")
    machines.job("calm job")
    machines.job("all are killed", kill)
    machines.job("job on the storage nodes")
    machines.job("all join", join)
    machines.job("all fall silent", freeze)
    machines.take_away(machines.compute_nodes())
    machines.await_members()


def herd(fleet):
    """All compute nodes freeze in one job and are forgotten, join the next at the same moment, and are killed in a third."""
    def at_once(how):
        def send(job):
            fleet.await_progress(job, 0.3)
            for node in machines.compute_nodes():
                fleet.processes[node].send_signal(how)
        return send

    def kill(job):
        fleet.await_progress(job, 0.3)
        machines.take_away(machines.compute_nodes())

    machines = with_compute_nodes(fleet)
    machines.job("calm job")
    machines.job("all fall silent", at_once(signal.SIGSTOP))
    until("the leader to forget them", lambda: len(fleet.members()) == SEEDS)
    machines.run("all join", at_once(signal.SIGCONT))
    machines.job("all are killed", kill)
    machines.job("job on the storage nodes")


def slow(fleet):
    """One node that does not vote gets a sixth of a node's processor time, in a slice of every 100 ms."""
    def throttle(process, done):
        share = min(1, len(CORES) / fleet.options.nodes) / 6
        while not done.is_set():
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            process.send_signal(signal.SIGCONT)
            time.sleep(0.1 * share)

    def crawl(job):
        done = threading.Event()
        thread = threading.Thread(target=throttle, args=(fleet.processes[max(fleet.members() - fleet.members("voter"))], done), daemon=True)
        thread.start()
        machines.ends_within(job, 900)
        done.set()
        thread.join()

    machines = Machines(fleet)
    fleet.create(fleet.options.nodes)
    machines.compare("job with a slow node", crawl)


if __name__ == "__main__":
    main(churn, silent, vanish, herd, slow, description=__doc__)
