# What the fixes of 0.7.0 cost the main job

The fixes add scans to the readers, a share of memory to every read, and fields to the MARC preset. Any of them could have slowed a night.

`benchmarks/cost.py FOLDER --memory 3g` ran on 129,339 records of the U.S. Government Publishing Office, each commit under its own preset.
490c598b (0.6.0) and 9e14a065 ran in turn, three times each, on an otherwise idle machine of 32 cores. The figures are the nodes' processor seconds.

| step | 0.6.0 | 9e14a065 |
| --- | --- | --- |
| load | 7.9 (7.8-8.2) | 8.2 (8.0-8.3) |
| job | 15.3 (14.8-15.6) | 15.5 (15.3-15.6) |
| entities | 3.2 (3.0-3.5) | 3.3 (3.3-3.4) |

Each new median lies within the old range. The new preset gives 20,223 matches for 20,224.

Not timed: later jobs, dumps, `publish`, exports, and the count of truncated records, which came after that commit. Each bug's entry names its other costs.
