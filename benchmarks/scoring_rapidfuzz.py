"""Times RapidFuzz's cdist on one core. The arguments are a command that prints a workload's values.

It gets the lowest threshold as its cutoff, and only fills a matrix: no levels, counts or pages.
"""

import subprocess
import sys
import time

from rapidfuzz.distance import JaroWinkler, Levenshtein
from rapidfuzz.process import cdist

ROWS = 4000
WORKLOADS = {
    "TITLES": (JaroWinkler.similarity, 0.88),
    "UNLIKE_TITLES": (JaroWinkler.similarity, 0.88),
    "LONG_TITLES": (JaroWinkler.similarity, 0.88),
    "CYRILLIC": (JaroWinkler.similarity, 0.88),
    "CJK": (JaroWinkler.similarity, 0.88),
    "LONG_CJK": (JaroWinkler.similarity, 0.88),
    "NEAR_THRESHOLD": (JaroWinkler.similarity, 0.88),
    "NAMES": (Levenshtein.distance, 2),
    "LARGE_EDITS": (Levenshtein.distance, 30),
    "LONG_EDITS": (Levenshtein.distance, 100),
}

for name, (scorer, cutoff) in WORKLOADS.items():
    printed = subprocess.run([*sys.argv[1:], name, str(ROWS)], check=True, capture_output=True)
    values = printed.stdout.decode().splitlines()
    left, right = values[: ROWS // 2], values[ROWS // 2 :]
    seconds = []
    for _ in range(3):
        start = time.perf_counter()
        cdist(left, right, scorer=scorer, score_cutoff=cutoff, workers=1)
        seconds.append(time.perf_counter() - start)
    print(f"{name:16}{min(seconds) * 1e9 / len(left) / len(right):9.1f} ns a pair", flush=True)
