# The baseline

Commit d4ff0d5 is the first on which a job was run from load to commit and checked against the
generator. It scores with the plain reference scorer. `benchmarks/baseline.sh` runs on it and on later commits.

Its first run, with `--scale 0.00002` (13,259,429 pairs) on five one-thread nodes of a busy machine, took 33.6 s
for the first job and 29.7 s for the second: about 10 µs a pair. That was three times what I expected
from the 3 µs of a textbook Jaro-Winkler, since the night compares two such fields and an edit distance.

That commit has a fault that flatters it: it kept one copy of each file, not three. The fault harness
noticed that `stored_bytes` equalled `result_bytes`, and e7f5941 fixed it. Copies are a negligible part of
its time, so it stays the baseline. [A later comparison](releases-compared.md#against-earlier-commits) measures a release against it.
