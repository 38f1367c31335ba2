#!/usr/bin/env python3
"""Kills the leader and another of five local nodes, and times the healing against plain copies.

Usage: healing.py LAUNCHER [MEGABYTES]
"""
import base64
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

launcher = sys.argv[1]
megabytes = int(sys.argv[2]) if len(sys.argv) > 2 else 1000


def run(*words):
    return subprocess.run([launcher, *map(str, words)], check=True, capture_output=True, text=True).stdout


def copies(node):
    return {file.name: file for file in (cluster / node / "store" / "files").iterdir()}


def copy_synced(source, target):
    shutil.copyfile(source, target)
    with open(target, "rb") as file:
        os.fsync(file.fileno())


with tempfile.TemporaryDirectory() as scratch:
    cluster = Path(scratch, "cluster")
    rows = Path(scratch, "rows.csv")
    noise = random.Random(1)
    with open(rows, "wb") as out:
        out.write(b"id,text\n")
        for row in range(megabytes * 500):
            out.write(b"%d,%s\n" % (row, base64.b64encode(noise.randbytes(2000))))
    try:
        run("cluster", "start", "--dir", cluster, "--threads", 2, "--memory", "2g")
        run("load", "noise", rows, "--cluster", cluster / "cluster.yaml")
        rows.unlink()
        nodes = json.loads(run("cluster", "status", "--dir", cluster, "--json"))["nodes"]
        nodes.sort(key=lambda node: not node["leader"])
        held = {node["name"]: copies(node["name"]) for node in nodes[2:]}
        files = {name: file for own in held.values() for name, file in own.items()}
        lacking = [file for own in held.values() for name, file in files.items() if name not in own]
        size = sum(file.stat().st_size for file in lacking) / 1e6

        for node in nodes[:2]:
            os.kill(node["pid"], signal.SIGKILL)
        killed = time.monotonic()
        # Only the time in which copies arrive counts: healing first waits for an election and a grace.
        missing, busy = len(lacking), 0
        while missing:
            before = time.monotonic()
            time.sleep(0.1)
            now = sum(len(files.keys() - copies(node).keys()) for node in held)
            arriving = any(any((cluster / node / "store" / "incoming").iterdir()) for node in held)
            busy += time.monotonic() - before if now < missing or arriving else 0
            missing = now
        healed = time.monotonic() - killed

        start = time.monotonic()
        with ThreadPoolExecutor(12) as threads:
            list(threads.map(copy_synced, lacking, (Path(scratch, str(i)) for i in range(len(lacking)))))
        plain = time.monotonic() - start
        print(f"{size:.0f} MB in {len(lacking)} copies: healed after {healed:.1f} s,",
              f"copying at {size / busy:.0f} MB/s; plain synced copies {size / plain:.0f} MB/s")
    finally:
        run("cluster", "stop", "--dir", cluster)
