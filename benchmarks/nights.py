"""The client of nights.sh. It fails on a wrong record count, or if an old job's answers change."""

import argparse
import http.client
import json
import os
import random
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

JOB = """dataset: catalog
fields: {title_key: {from: title, normalize: [fold, {prefix: 24}]}}
blocking: [[title_key], [isbn]]
compare:
  - {field: title, levels: [{jaro_winkler: 0.92, weight: 5}], else: -5}
  - {field: year, levels: [{within: 1, weight: 2}], else: -4}
"""

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("evenmatch")
parser.add_argument("cluster", type=Path)
parser.add_argument("--sources", type=int, default=4000)
parser.add_argument("--records", type=int, default=250, help="of each source")
parser.add_argument("--changes", type=int, default=3, help="of each source, each night")
parser.add_argument("--nights", type=int, default=100)
parser.add_argument("--every", type=int, default=10, help="measure once in so many nights")
parser.add_argument("--keep-jobs", action="store_true", help="otherwise only the first is kept")
args = parser.parse_args()

keys = args.cluster / "credentials"
tls = ssl.create_default_context(cafile=keys / "ca.pem")
tls.load_cert_chain(keys / "client.pem", keys / "client.key")
tls.check_hostname = False
local = threading.local()


def nodes():
    command = [args.evenmatch, "cluster", "status", "--dir", args.cluster, "--json"]
    return json.loads(subprocess.check_output(command))["nodes"]


addresses = [node["address"] for node in nodes()]


def call(method, path, body=None):
    headers = {"Idempotency-Key": os.urandom(16).hex()} if method != "GET" else {}
    for _ in range(120):
        try:
            if getattr(local, "link", None) is None:
                local.link = http.client.HTTPSConnection(random.choice(addresses), context=tls)
            local.link.request(method, "/v1/" + path, body, headers)
            answer = local.link.getresponse()
            content = answer.read()
            if answer.status == 200:
                return content
            if answer.status != 503:
                raise SystemExit(f"{path}: {answer.status} {content}")
        except (OSError, http.client.HTTPException):
            local.link = None
        time.sleep(0.5)
    raise SystemExit(f"{path}: no answer")


def send(source, night):
    dice = random.Random(f"{source} {night}")
    ids = range(args.records) if night == 0 else dice.sample(range(args.records), args.changes)
    lines = ["id,title,author,year,isbn"]
    for number in ids:
        book = dice.randrange(args.sources * args.records // 4)
        title = f"{book * 2654435761 % 2**48:x} annual report of the survey"
        lines.append(f"b{number},{title},Author {book % 99991},{1900 + book % 120},978{book:010}")
    position = json.loads(call("GET", "position"))["position"]
    query = f"format=csv&source=lib{source}&position={position}"
    call("POST", f"datasets/catalog/batches?{query}", "\n".join(lines))


def run_job():
    start = time.monotonic()
    job = json.loads(call("POST", "jobs", JOB))["job"]
    while (report := json.loads(call("GET", f"jobs/{job}?wait=60")))["state"] != "committed":
        assert report["state"] in ("queued", "running"), report
    seconds = time.monotonic() - start
    assert json.loads(call("GET", f"jobs/{job}/report"))["records"] == args.sources * args.records
    return job, seconds


def stored():
    files, space = 0, 0
    for path in args.cluster.glob("*/store/files/*"):
        try:
            space += path.stat().st_blocks * 512
            files += 1
        except FileNotFoundError:
            pass
    return files, space >> 20


def at_rest():
    """Waits as a day would let it: until the stored files have not changed for 15 seconds."""
    last, since = stored(), time.monotonic()
    while time.monotonic() - since < 15:
        time.sleep(3)
        if (now := stored()) != last:
            last, since = now, time.monotonic()
    return last


def leader_heap():
    pid = next(node["pid"] for node in nodes() if node["leader"])
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    return int(subprocess.check_output([jcmd, str(pid), "GC.class_histogram"]).split()[-1]) >> 20


def old_answers(job):
    records = "&".join(f"record=lib{source}:b1" for source in range(0, args.sources, 97))
    pairs = call("GET", f"jobs/{job}/pairs?{records}&reader=nights")
    explanation = call("GET", f"jobs/{job}/explanation?id_l=lib0:b0&id_r=lib0:b1&reader=nights")
    call("DELETE", f"jobs/{job}/readers/nights")
    return sorted(pairs.splitlines()), explanation


print("night load_s peak_files peak_MiB files store_MiB folders_MiB heap_MiB batches job_s", flush=True)
with ThreadPoolExecutor(32) as pool:
    for night in range(args.nights + 1):
        start = time.monotonic()
        list(pool.map(send, range(args.sources), [night] * args.sources))
        load_seconds = time.monotonic() - start
        job, seconds = run_job()
        times = [seconds]
        measured = night % args.every == 0 or night == args.nights
        peak = stored() if measured else None
        for _ in range(4 if measured else 0):
            again, seconds = run_job()
            call("DELETE", f"jobs/{again}")
            times.append(seconds)
        if night == 0:
            first, answers = job, old_answers(job)
        elif not args.keep_jobs:
            call("DELETE", f"jobs/{job}")
        if measured:
            rest = at_rest()
            folders = subprocess.run(["du", "-sm", args.cluster], capture_output=True).stdout
            batches = len(json.loads(call("GET", "datasets/catalog"))["batches"])
            assert old_answers(first) == answers
            print(night, f"{load_seconds:.1f}", *peak, *rest, int(folders.split()[0]), leader_heap(),
                  batches, "/".join(f"{seconds:.1f}" for seconds in times), flush=True)
