# What a node spends beside its tasks

## Problem

A node's share of the night had to fall from 15.6 to 7.5 processor seconds, and only about 8 of them were the tasks' own.
We pinned four nodes to one core each, forced the grid, kept two copies, and read every thread's processor time around a job.
async-profiler showed the compilers and the kernel, which the flight recorder had hidden. The machine was busy, so equal runs differ by up to 20%.

| seconds on a worker, at 4803076 | first job | second job | limit | limit's basis |
| --- | --- | --- | --- | --- |
| Tasks | 10.5 to 12.4 | 9.2 to 10.5 | | |
| Compilers | 1.4 to 1.9 | 0.56 to 0.87 | 0 | |
| Calls, TLS and the store | 0.9 to 1.1 | 0.7 | 0.2 | 185 MB each way at 2.9 GB/s, and four copies at 10 GB/s |
| Collector | 0.1 | 0.07 | 0.02 | One copy of the partitions |
| More on a voter; on the leader | 1.2; 3.7 | 0.9; 2.1 | | |

So the overhead of a warm worker was 1.4 s, not 7. The rest of the 15.6 was in the way of measuring: those nodes had just started,
and all five were voters. Their compilers were still at work, and their warm-up went on between the jobs. The collector, which we had suspected, did not matter.

On real machines it is otherwise. A worker of 121 spent 2.2 s in the JVM beside its tasks, and 5.7 s in the kernel, the tunnels and the host, for 345 MB sent.

## The transport

| change | gain by itself |
| --- | --- |
| A long message is gathered in 272 KiB, for 68, and a relay reuses its buffers | 15.3 TCP segments for a relayed answer of 140 kB became 10.5, at an MTU of 60,000 |
| No flush before the end of an answer | The end mark had a packet and a wake-up of its own. A fifth of the segments went, counting the drills' small answers. |
| Voters and gateways take no new copies; audits wait while files arrive | Not timed. The leader of 1,000 had taken in 80 MB a job. |

[An earlier trial](few-peers.md#what-a-request-costs) of larger writes had found nothing, because it measured time on loopback, where packets are free.

`ExchangeBenchmark` relays 1,024 answers of 140 kB on one core, after 20 drills. These are processor seconds on a quiet VM at 7f06a19, with each
change alone: the median and range of eight runs, all variants side by side. On loopback no single change is outside the noise.

| variant | first exchange | later ones |
| --- | --- | --- |
| None | 1.31 (0.94-1.39) | 0.99 (0.84-1.05) |
| Larger writes and reused buffers | 1.19 (0.95-1.34) | 0.90 (0.81-1.13) |
| No early flush | 1.29 (1.03-1.44) | 1.02 (0.99-1.23) |
| Few carriers | 1.31 (0.93-1.50) | 1.00 (0.93-1.10) |
| Netty's own BoringSSL, for the copy in Ratis | 1.32 (1.13-1.51) | 0.98 (0.87-1.09) |
| All four | 1.09 (1.01-1.40) | 1.00 (0.77-1.10) |
| All four, and the compiler thresholds below | 0.88 (0.82-1.11) | 0.84 (0.71-0.96) |

Netty's own TLS is no slower in use, and can be updated without Ratis. A local cluster of four on four busy cores took 0.4 to 2.1 s longer to start, of 10.

**Few carriers lost (aa745aa).** On the busy machine, two carrier threads in place of 32 had cut the benchmark from 0.7-0.9 s to 0.5-0.7. So a node kept two until a probe
waited for a tenth of a second, and then 32. But the JDK's pool wakes a carrier only for a task in an empty queue, and a pool made for one core has very few queues.
With a backlog in all, three of four trials stayed starved. Making the pool for 32 and then narrowing it cured that, and then no gain was left, here or in whole jobs. It was removed.

## The compilers

Much of the optimizing compiler's time went to lukewarm code: Jackson, the class file writer behind lambdas, and polling loops. Such a
method takes 10 to 50 ms to compile after 5,000 calls, and gains under a microsecond a call. One run each:

| options | optimizing compiler in the first job: worker; leader | tasks' time in slower code |
| --- | --- | --- |
| The JVM's thresholds, three runs | 1.2 to 1.6; 2.2 to 2.5 | 0.3 |
| Ten times those (chosen for one thread) | 0.9; 0.8 | about 0.4 |
| Forty times | 1.0; 1.1 | about 1.0 |
| Ten times, but not for the tasks' packages | 1.0; 1.5 | about 0.4 |
| Ten times, with the JVM's own inlining limits | 1.4; 1.4 | about 0.5 |
| No type profiles, so that no stand-in type undoes code | The warm-up had not ended after 200 s | |

We nearly rejected the second row. It seemed to leave 1 s of the tasks in slow code, but 0.7 of that was Zstandard's native time under a slow caller.
The higher thresholds also kept the JDK's AES from its intrinsics on the leader, so that package has its own.

On a real worker, `Transfer.write` alone then took 0.57 s to compile during the first exchange, with the streams, TLS and the socket inlined. The transport is no longer inlined.

| rounds of warm-up, two runs each | a node's seconds from its start | compilers in the first job |
| --- | --- | --- |
| 0 | 15 to 25 | 3.5, 4.4 |
| 8 | 29 to 45 | 1.5, 1.7 |
| 20 (kept) | 40 to 60 | 1.4, 1.4 |

These are means that include the voters. The rounds now end once real jobs have scored 100 million pairs on the node.
The [AOT cache](first-job.md#why-nodes-have-no-aot-cache) was not tried again.

## What did not pay

| idea | result |
| --- | --- |
| Writing copies with `O_DIRECT` | 0.11 to 0.17 s for 100 MB, against 0.11 through the page cache |
| A fixed receive buffer of 2 MB | The same number of segments |
| Writes of 600 KiB | 10.5 segments for 10.6 |
| Platform threads as pollers | No faster |
| More standing connections | All new connections of a real first job took 0.1 s |
| More direct peers, to save second hops | Not built. At 200 of 1,000 it would save 0.3 s of bytes and cost about 0.9 s of idle connections. |
| Caffeine for `RunCache` | On tiles in the planner's order it loaded sub-blocks 1.3 to 8 times as often as the LRU list. Finished ones keep their high counts, and new ones are turned away. The one-entry caches of the read path do use it. |

## Where it stands

On the quiet VM, clusters of five pinned voters ran side by side at 7f06a19, two with this entry's transport and compiler settings and two without.
Means of ten nodes:

| | seconds until warm | optimizing compiler: first job; second | all but the tasks: first job; second |
| --- | --- | --- | --- |
| Without | 43.8 | 1.03; 0.36 | 2.98; 1.74 |
| With | 38.7 | 0.71; 0.31 | 2.67; 2.05 |

So a first job gains about 0.3 s, and a later one nothing that loopback shows. In that second job the tasks too were 12% slower, for no reason that we found.
Fresh unpinned nodes, as in the 15.6 s above, took 9.1 to 10.4 s each in one run, with the faster tasks of that commit.

On the busy machine, pinned as in the first table:

| seconds on a worker | first job | second job |
| --- | --- | --- |
| Compilers | 0.9 to 1.1 | 0.13 |
| Calls, TLS and the store | 0.7 to 0.8 | 0.6 |
| Collector | 0.1 | 0.08 |

The first job still recompiles a few large methods, whose `TaskContext` was the local runner's in the warm-up.

On 300 machines at 2971179, a worker sent 255 MB in 10,300 packets, of which about half must have been full, and 187 were needless retransmissions.
So little is left to gain by packets. The kernel, the tunnels and the host took 4.7 s of a median worker, or 16 ns for each byte sent, against 12 for bare TCP.
That is the limit we met: only [fewer bytes](entry-code.md) lower it.
