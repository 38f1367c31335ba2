# Where `dedupe` and the tiles spend their time

This follows [idle-cores-of-dedupe](idle-cores-of-dedupe.md). On five million people, `dedupe` was 2.1 times as fast as Splink, and the aim is 4.5.
It now takes 0.86 of the time, so **the aim is missed**. Splink was not run again. All runs had four cores of a busy machine, unless they say otherwise.

## The profile

async-profiler tells which kind of code each sample hit. These are processor seconds of single runs.

| | people, before | people, after | 129,339 real records, before | 7,695 real records, before |
| --- | --- | --- | --- | --- |
| Optimized code | 17.2 | 14.5 | 7.1 | 0.6 |
| Native code: Zstandard, SHA-256, copies and files | 6.4 | 6.8 | 5.1 | 1.2 |
| Code that is not optimized yet | 9.7 | 6.3 | 7.0 | 2.6 |
| Compilers | 8.6 | 8.6 | 14.4 | 7.0 |
| The collector and the rest of the JVM | 1.0 | 1.1 | 1.2 | 0.1 |

The second column has only the first change below. A run of 11.1 s then spent 0.4 on starting, 1.9 on reading, 5.4 on the job, 3.0 on entities and writing, and 0.4 on ending.
Its cores were idle for about a tenth of that time, mostly in the last second.

## What each change gains

| change | gain by itself |
| --- | --- |
| A batch's index is merged in calls of 16 entries (11a579c0) | About 4 of 44 processor seconds. The one long loop had stayed in profiled code, whose counters all threads share. Nodes use the same code, but were not measured. |
| A column's sizes are written in short calls (594034cd) | 0.2 to 0.4 s in such code are gone. |
| Entities are read by the threads that format them (594034cd) | The last, single thread has 0.3 s less to do. Not timed apart. |
| A scorer makes its tiler only for tiles, so the launcher's rehearsal can have matches (8faf1cca) | 2,179 classes come from outside the cache instead of 2,452. No gain in time showed. |

These are the seconds of three rounds in turn, of commit 6f7071e4 and of the tree with these changes. That tree has other work on records too. The people's sorted output is equal.

| | before | after |
| --- | --- | --- |
| People | 15.3, 14.5, 15.4 | 13.2, 13.7, 13.2 |
| 129,339 real records | 12.1, 12.1, 12.1 | 12.1, 12.5, 10.9 |
| 7,695 real records | 4.6, 4.9, 4.1 | **4.8, 5.0, 4.3** |

## Options of the JVM that were not kept

Eight sets ran side by side on a quiet VM of 32 cores, on four cores each, six times (39409d34, reverted in 29d8308a). The figures are median seconds. Equal runs differ by up to two fifths.

| options | people | real records | few real records |
| --- | --- | --- | --- |
| Today's | 15.4 | 13.8 | 5.2 |
| `FreqInlineSize=50` | 15.8 | 12.7 | 5.2 |
| *Small units*: that, and `InlineSmallCode=500` | 15.1 | 12.4 | 5.3 |
| Small units, optimized three times later | 15.4 | 12.2 | 5.4 |
| Small units, three compilers, no profiling in the interpreter | 16.0 | 12.3 | 4.9 |
| Huge pages | 15.3 | 13.0 | 5.1 |
| Small units, huge pages, less unrolling | 14.8 | 12.1 | 5.0 |
| `-Xmn256m`, with which the launcher left out its cache and its collector | 22.1 | 17.2 | 5.6 |

Small units save about two fifths of the optimizing compiler's time on real records. But warm jobs on one core then took 28.3 s instead of 25.0 on five fields, and 6.6 instead of 6.1 on varied titles, though 11.3 instead of 11.8 on people.
A second saved on a short run is not worth up to an eighth of a long one. Huge pages halved the kernel's time on the quiet VM, but raised it from about 2.5 s to 4.1 and 5.3 on the busy one.

Keeping the parallel collector under `-XX:MaxRAMPercentage` was tried once, on shared cores: 22 s instead of 35, but 60 processor seconds instead of 62. That settles nothing, so the launcher is unchanged.

## The limit that was met

The aim allows about half of the 43 processor seconds that the first profile has. Optimized and native code alone take 21, and no Java method in them takes more than 0.7. So the aim needs both a warm JVM and no idle core, or less work.
One process need not code its entries or compress its files as a cluster does. The profile puts those at 1.5 and 2.3 s. Neither was built.

## The tiles' share of three jobs

No kernel was changed, as none of these profiles shows a loss or a single hot spot.

| job | processor seconds |
| --- | --- |
| Five fields at scale 0.005, on one warm node of two threads, side by side with 0.5.0 | Tiles 2.9 against 3.1, light blocks 2.5 against 3.0, and all tasks 10.3 against 10.9. So the tiles are no slower than they were. |
| 40,000 varied titles, on that node | 6.9 the first time and 4.5 the second, of which tiles took 2.9. The difference is compiling and slow code. Five nodes would each pay it, which would explain most of their 16.3. |
| The whole MARC night, on one of 202 workers | Of 221 sampled, tiles took 33 and whole blocks scored as tiles 15. Edit distances are about a fifth of those 48, and preparing rows a sixth. Free tiles would not halve the job. |
