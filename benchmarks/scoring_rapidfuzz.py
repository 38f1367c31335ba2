"""Times RapidFuzz's cdist on one x86 core, in both its builds. The arguments are a command that prints a workload's values.

It gets the lowest threshold as its cutoff, and only fills a matrix: no levels, counts or pages.
"""

import subprocess
import sys
import time

from rapidfuzz.distance import metrics_cpp, metrics_cpp_avx2
from rapidfuzz.process import cdist

ROWS = 4000
WORKLOADS = {
    "TITLES": ("jaro_winkler_similarity", 0.88),
    "UNLIKE_TITLES": ("jaro_winkler_similarity", 0.88),
    "LONG_TITLES": ("jaro_winkler_similarity", 0.88),
    "CYRILLIC": ("jaro_winkler_similarity", 0.88),
    "CJK": ("jaro_winkler_similarity", 0.88),
    "LONG_CJK": ("jaro_winkler_similarity", 0.88),
    "NEAR_THRESHOLD": ("jaro_winkler_similarity", 0.88),
    "NAMES": ("levenshtein_distance", 2),
    "LARGE_EDITS": ("levenshtein_distance", 30),
    "LONG_EDITS": ("levenshtein_distance", 100),
}


def nanos(left, right, scorer, cutoff):
    seconds = []
    for _ in range(3):
        start = time.perf_counter()
        cdist(left, right, scorer=scorer, score_cutoff=cutoff, workers=1)
        seconds.append(time.perf_counter() - start)
    return sorted(seconds)[1] * 1e9 / len(left) / len(right)


for name, (scorer, cutoff) in WORKLOADS.items():
    printed = subprocess.run([*sys.argv[1:], name, str(ROWS)], check=True, capture_output=True)
    values = printed.stdout.decode().splitlines()
    left, right = values[: ROWS // 2], values[ROWS // 2 :]
    best, narrow = (nanos(left, right, getattr(build, scorer), cutoff) for build in (metrics_cpp_avx2, metrics_cpp))
    print(f"{name:16}{best:9.1f} ns a pair with AVX2, {narrow:9.1f} with 128 bits", flush=True)
