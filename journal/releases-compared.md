# Releases compared with each other

The benchmarks page had gathered the figures of 23 commits, and a reader could not tell which still held. It now gives only the latest figure
for each subject. The comparisons between releases are kept here, as they were measured. The *quiet VM* has 32 AMD EPYC cores with AVX2, and 125 GB.
The page at commit cce08a7 has the rest: release 0.3.0 beside each of the peers, shapes and loads, and the commit of every figure.
Its `docs/reports` also has the reports of release 0.3.0 on 1,000 machines.

## Release 0.5.0 against 0.4.0

Commit 30a20ca and release 0.4.0 (6bcf5e9) ran in turn on the quiet VM, three times each, on five fresh local nodes. Figures are medians, in seconds.
The night is `generate --scale 0.001` on nodes of two threads and 2 GiB, and MARC is `benchmarks/marc.sh 1000000`. The processor has instructions for SHA-256.
The last row is `benchmarks/entities.sh` at commit 552898e.

| what | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| night: `load` | 3.8 | 3.7 |
| night: first job; second | 4.2; 3.1 | 4.1; 3.1 |
| night: `entities`; `pairs --min-score 8` | 2.7; 2.0 | 2.7; 2.0 |
| `load` of 3 million ids of 36 bytes | 1.9 | 2.3 |
| MARC: load; job; entities | 7.3; 6.7; 5.0 | 10.0; 8.2; 5.2 |
| entities with `apart_below`: five editions; a chain of 100,000 | 5.5; 2.0 | 5.9; 3.0 |

Only the long ids, the MARC load and job, and the chain are slower in every run. The MARC load varies: at commit f962f11 it was no slower. The chain's time grows with the square of its length. A load from a pipe takes 0.3 s longer.

## Against release 0.3.0

```sh
PARTS=5 benchmarks/local.sh "--scale 0.005" "--nodes 5 --threads 1" load usage job usage job usage job usage
```

Five nodes' share of the night on a quiet VM of 32 AMD EPYC cores, the two commits in turn, three times each. The nodes are not
pinned and have just started, so their processor time includes compiling.

| what | 926ce17 | 8eb3550 | ratio |
| --- | --- | --- | --- |
| first job, seconds | 20.8 (20.3-22.2) | 10.9 (9.7-11.8) | 0.52 |
| third job, seconds | 17.9 (17.1-20.3) | 10.0 (9.1-11.2) | 0.56 |
| a node's processor seconds: first job | 25.5 (25.3-25.9) | 15.8 (13.5-17.2) | **0.62** |
| second job | 22.0 (19.7-23.5) | 13.0 (10.3-13.5) | **0.59** |
| third job | 19.7 (18.8-22.7) | 11.6 (10.0-12.7) | **0.59**; the target is 0.5 |

## Against earlier commits

```sh
benchmarks/baseline.sh --threads 6 --scale 0.0001
benchmarks/peers.sh scratch --jobs 2 --rounds 1 --peers
```

Each earlier commit ran in turn with commit 2ed17aa on the quiet VM, three times each. The first command runs the
night at 66 million pairs on five nodes of six threads, and times the whole `run` command. The baseline scores with
the plain scorer and writes one copy.

| commit | first job, seconds | second job |
| --- | --- | --- |
| d4ff0d5, the baseline | 35.6 (35.3-36.7) | 34.1 (33.5-34.6) |
| 2ed17aa | 1.42 (1.39-1.53) | 1.13 (1.12-1.18) |
| gain | 25x | 30x |

The second command runs the peer benchmark's inputs. These are the times of 2ed17aa over those of release 0.2.0
(4864171), as ratios of medians. They are within the noise, except that the load of `distinct` may have lost 0.1 s:
it was the slower in eight of nine rounds.

| input | load | first job | second job |
| --- | --- | --- | --- |
| `distinct` | 1.05 | 0.98 | 1.07 |
| the same, six more rounds | 1.01 | 0.99 | 1.03 |
| `repetitive` | 0.97 | 0.96 | 0.93 |
| `small` | 1.00 | 0.97 | 0.87 |
