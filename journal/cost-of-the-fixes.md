# What the fixes of 0.7.0 cost the main job

The fixes add scans to the readers, a share of memory to every read, and fields to the MARC preset. Any of them could have slowed a night.

`benchmarks/cost.py FOLDER --memory 3g` ran on 129,339 records of the U.S. Government Publishing Office, each commit under its own preset.
490c598b (0.6.0) and a later commit ran in turn, three times each, on an otherwise idle machine of 32 cores. The figures are the nodes' processor seconds.
The first job is that of 90,000 generated records on the fresh cluster.

| step | 0.6.0 | 3f9889f3 |
| --- | --- | --- |
| the first job | 20.2 (18.9-20.5) | 25.9 (22.8-26.1) |
| its entities | 3.8 (3.7-4.5) | 4.5 (3.8-4.7) |
| the MARC load | 37.6 (34.0-49.7) | 14.2 (13.4-16.1) |
| the MARC job | 15.3 (13.8-17.2) | 16.5 (16.0-19.2) |
| its entities | 3.2 (3.0-3.3) | 3.6 (3.2-4.0) |

**The first job costs 28% more, and the MARC job 8% more.** The latter lies within the old range, but 2bd7b16e had shown the same: 25.2 for 20.2, and 16.6 for 15.4.
The first job's time goes to tasks, calls and compilers alike. We did not look for the fix that causes it. The new preset gives 20,223 matches for 20,224.

We claim no gain for the load. When 9e14a065 was timed, 0.6.0 took 7.9 (7.8-8.2) and that commit 8.2, and we do not know why 0.6.0 took four times as long later. The MARC job was then 15.5 for 15.3.

Not timed: later jobs, dumps, `publish`, exports and `verify`. Each bug's entry names its other costs.
