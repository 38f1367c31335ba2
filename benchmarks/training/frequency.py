"""Trains and runs sets with and without `rarer_than`: python3 frequency.py SET_FOLDER...

The sets come from sets.py. It prints the F1 of the entities, and the processor seconds of `dedupe`.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

EVENMATCH = Path(__file__).resolve().parents[2] / "bin" / "evenmatch"
COUNTED = {"first", "last", "title", "artist", "album"}
COUNTS = [30, 300, 3000]


def evenmatch(*arguments):
    return subprocess.run([EVENMATCH, *arguments], check=True, capture_output=True, text=True).stdout


def measure(folder, counts, scratch):
    job = json.loads((folder / "job.yaml").read_text())
    for comparison in job["compare"]:
        if comparison["field"] in COUNTED:
            comparison["levels"][:0] = [dict(exact=True, rarer_than=count, weight=0) for count in counts]
    file, data = scratch / "job.yaml", sorted((folder / "data").iterdir())
    file.write_text(json.dumps(job, indent=1))
    file.write_text(evenmatch("train", file, *data))
    before = os.times()
    evenmatch("dedupe", *data, "--job", file, "--out", scratch / "out")
    after = os.times()
    quality = json.loads(evenmatch("evaluate", scratch / "out", folder / "truth.csv", "--json"))["entities"]
    seconds = after.children_user + after.children_system - before.children_user - before.children_system
    return " ".join(f"{name} {quality[name]:.4f}" for name in ("precision", "recall", "f1")) + f" cpu {seconds:.1f}"


if __name__ == "__main__":
    for named in sys.argv[1:]:
        for bands in ([], COUNTS):
            with tempfile.TemporaryDirectory() as temporary:
                print(named, bands, measure(Path(named), bands, Path(temporary)), flush=True)
