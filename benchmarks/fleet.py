#!/usr/bin/env python3
"""Puts local `evenmatch node` processes through what happens to a fleet, and checks each job's result. Linux only.

Each scenario starts a fleet of its own and loads a generated night. Another script can import `Fleet`
and pass its own scenarios to `main`. Run the script under `taskset` to choose the cores.
"""
import argparse
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cost import OWN_LAUNCHER, SOURCE_PATTERN, call, record_files
from summary import max_over_mean

SEEDS = 5


def until(what, done, seconds=300):
    """Waits for a condition, and returns the seconds that it took."""
    start = time.monotonic()
    while not done():
        if time.monotonic() - start > seconds:
            sys.exit(f"FAILED: waited {seconds} s for {what}")
        time.sleep(0.3)
    return time.monotonic() - start


class Fleet:
    """Nodes are numbers. Node 7 is named n7, and keeps its folder and its options when it starts again."""

    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.processes, self.settings, self.scores = {}, {}, None
        self.credentials = folder / "credentials"
        self.seeds = ",".join(map(self.address, range(SEEDS)))
        self.environment = os.environ | {"EVENMATCH_CLUSTER": str(self.credentials / "cluster.yaml")}
        self("credentials", "create", self.credentials)
        self.tls = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        self.tls.load_cert_chain(self.credentials / "client.pem", self.credentials / "client.key")

    def __call__(self, *arguments, **options):
        return call(self.options.launcher, *arguments, env=self.environment, **options)

    def address(self, node):
        return f"127.0.0.1:{self.options.port + 2 * node}"

    def start(self, node, *settings):
        command = [self.options.launcher, "node", f"--name=n{node}", f"--data={self.folder}/n{node}",
                   f"--listen={self.address(node)}", f"--seeds={self.seeds}", f"--credentials={self.credentials}",
                   "--threads=1", f"--memory={self.options.memory}", "--crowded=true", *self.settings.setdefault(node, settings)]
        with open(self.folder / f"n{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, nodes, how=signal.SIGKILL):
        ended = [self.processes.pop(node) for node in list(nodes)]
        for process in ended:
            process.send_signal(how)
        for process in ended:
            process.wait()

    def create(self, nodes, zones=0):
        """Starts a cluster in which node N is in zone N modulo `zones`, and loads the night."""
        for node in range(nodes):
            self.start(node, *([f"--zone=z{node % zones}"] if zones else []))
        self("cluster", "create", "--credentials", self.credentials, "--seeds", self.seeds, "--nodes", nodes)
        night = ["generate", "--scale", self.options.scale]
        self.pairs = json.loads(self(*night))["pairs"]
        self(*night, "--out", self.folder / "night")
        (self.folder / "ids.txt").write_text(self(*night, "--sample", 20))
        self.expected = sorted(self(*night, "--pairs-of", self.folder / "ids.txt").splitlines())
        self("load", "night", *record_files(self.folder / "night/records"), "--source-pattern", SOURCE_PATTERN)
        shutil.rmtree(self.folder / "night/records")

    def get(self, path):
        """The first answer of a running node to an API request, or an empty one."""
        if ended := [node for node, process in self.processes.items() if process.poll() is not None]:
            sys.exit(f"FAILED: n{ended[0]} has ended: {(self.folder / f'n{ended[0]}.log').read_text()[-500:]}")
        for node in list(self.processes):
            connection = http.client.HTTPSConnection(self.address(node), context=self.tls, timeout=5)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", f"/v1/{path}")
                response = connection.getresponse()
                if response.status == 200:
                    return json.load(response)
        return {}

    def members(self, flag="name"):
        """The members, or only those that are `up`, a `voter` or the `leader`."""
        return {int(node["name"][1:]) for node in self.get("cluster").get("nodes", []) if node[flag]}

    def wait(self):
        """The status, as soon as it calls the cluster healed."""
        return json.loads(self("cluster", "status", "--json", "--wait", 180))

    def stored(self):
        """The bytes of the copies on each running node's disk."""
        sizes = dict.fromkeys(self.processes, 0)
        for node in sizes:
            for file in self.folder.glob(f"n{node}/store/files/*"):
                with contextlib.suppress(FileNotFoundError):
                    sizes[node] += file.stat().st_size
        return list(sizes.values())

    def job(self, label, meanwhile=lambda job: None, keep=False):
        """Runs a full job and checks it. Returns its id and its seconds. `meanwhile` is called once it has started."""
        full = ["--full"] if "--full" in self("run", "--help") else []
        job = self("run", *full, "--detach", self.folder / "night/job.yaml").strip()
        meanwhile(job)
        until(job, lambda: self.get(f"jobs/{job}").get("state") not in (None, "queued", "running"), 900)
        seconds = self.check(job)["seconds"]["total"]
        print(f"{label}: {seconds:.1f} s, with the exact result", flush=True)
        if not keep:
            self("drop", "job", job)
        return job, seconds

    def await_progress(self, job, share):
        def reached():
            state = self.get(f"jobs/{job}")
            if state.get("state") == "committed":
                sys.exit("the job ended before its fault; choose a larger --scale")
            return state.get("phase") == "match" and state["progress"] >= share
        until("the job's progress", reached)

    def check(self, job):
        """Compares the count and a sample of pairs with the generator's, and the scores with the first job's."""
        report = json.loads(self("report", job, "--json"))
        self.scores = self.scores or report.get("scores")
        records = [f"--record={record}" for record in (self.folder / "ids.txt").read_text().split()]
        sample = sorted(self("pairs", job, *records).splitlines())
        if (report["pairs"], report["scores"], sample) != (self.pairs, self.scores, self.expected):
            sys.exit(f"WRONG: the result of {job}")
        return report

    def settle(self, label):
        """Prints how even the disks are now, and once they have not changed for ten seconds."""
        sizes = first = self.stored()
        start = changed = time.monotonic()
        while time.monotonic() - changed < 10:
            time.sleep(1)
            if sizes != (sizes := self.stored()):
                changed = time.monotonic()
        print(f"{label}: max/mean stored bytes {max_over_mean(first):.2f}, and {max_over_mean(sizes):.2f}",
              f"after {changed - start:.0f} s; {min(sizes) >> 20} to {max(sizes) >> 20} MiB a node", flush=True)


def grow(fleet):
    """Five nodes with a data set and a result grow to twenty."""
    fleet.create(5)
    fleet.settle("5 nodes after a load")
    old, _ = fleet.job("job on 5 nodes", keep=True)
    for node in range(5, 20):
        fleet.start(node)
    until("20 nodes", lambda: len(fleet.members("up")) == 20)
    fleet.settle("grown to 20 nodes")
    fleet.check(old)
    fleet("verify", old)
    fleet.job("job on 20 nodes", keep=True)
    fleet.settle("20 nodes after a job")


def zones(fleet):
    """The leader's zone dies in a job and comes back. The next zone dies as soon as the status allows."""
    def zone_of(node):
        return [other for other in range(fleet.options.nodes) if other % 3 == node % 3]

    def lose_leaders_zone(job):
        gone[:] = zone_of(*fleet.members("leader"))
        fleet.await_progress(job, 0.3)
        fleet.kill(gone)

    def bring_back(label):
        start = time.monotonic()
        for node in gone:
            fleet.start(node)
        status = fleet.wait()
        print(f"{label}: healed {time.monotonic() - start:.0f} s after its start; survives {status.get('survives')}", flush=True)

    gone = []
    fleet.create(fleet.options.nodes, zones=3)
    fleet.settle("after a load")
    fleet.job("first job")
    fleet.job("second job")
    _, calm = fleet.job("calm job")
    job, hit = fleet.job("job that loses a zone", lose_leaders_zone, keep=True)
    print(f"that is {hit / calm:.2f} times as long; survives {fleet.get('cluster').get('survives')}", flush=True)
    until("five live voters", lambda: len(fleet.members("voter") - set(gone)) == 5)
    voters = fleet.members("voter")
    most_votes = max(map(zone_of, voters), key=lambda zone: len(voters.intersection(zone)))
    bring_back("the zone is back")

    gone[:] = most_votes
    fleet.kill(gone)
    for node in gone:
        shutil.rmtree(fleet.folder / f"n{node}")
    fleet.check(job)
    fleet.job("job after the loss of a second zone with its disks")
    bring_back("the second zone is back, empty")
    fleet("verify", job)


def expiry(fleet):
    """Three of eight nodes die one by one, the rest restart, and the three return with their old disks."""
    fleet.create(8)
    job, _ = fleet.job("job on 8 nodes", keep=True)
    dead = fleet.members() - fleet.members("voter")
    for node in dead:
        fleet.kill([node])
        print(f"n{node} expired after {until('its expiry', lambda: node not in (fleet.members() or dead), 90):.0f} s", flush=True)
    fleet.wait()
    left = list(fleet.processes)
    fleet.kill(left, signal.SIGTERM)
    for node in left:
        fleet.start(node)
    print(f"the other five restarted by themselves in {until('the restart', fleet.wait):.0f} s", flush=True)
    fleet.check(job)
    for node in dead:
        fleet.start(node)
    until("their return", lambda: len(fleet.members("up")) == 8)
    fleet.settle("the three are back")
    fleet("verify", job)
    fleet.job("job on 8 nodes again")


def main(*scenarios, description=__doc__):
    by_name = {scenario.__name__: scenario for scenario in scenarios}
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="\n".join(f"{name}: {scenario.__doc__}" for name, scenario in by_name.items()))
    parser.add_argument("scenarios", nargs="+", choices=by_name)
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="another checkout's bin/evenmatch")
    parser.add_argument("--scale", default="0.003", help="of the night; default: %(default)s")
    parser.add_argument("--nodes", type=int, default=15, help="unless the scenario has its own number; default: %(default)s")
    parser.add_argument("--memory", default="512m", help="of each node; default: %(default)s")
    parser.add_argument("--port", type=int, default=7400, help="the first port; each node takes two")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    for name in options.scenarios:
        with tempfile.TemporaryDirectory() as folder:
            fleet = Fleet(options, Path(folder))
            try:
                by_name[name](fleet)
            finally:
                fleet.kill(fleet.processes)
                for log in fleet.folder.glob("*.log") if options.logs else []:
                    (options.logs / name).mkdir(parents=True, exist_ok=True)
                    shutil.copy(log, options.logs / name)


if __name__ == "__main__":
    main(grow, zones, expiry)
