# On real machines the leader breaks first, and then the exchange

## Problem

The goal was the whole night in 120 s on 1,000 one-core machines. The first climb reached 304 and
stalled at 570. The second reached 987, in 74 s. The third reached 1,000, and its figures are in [the benchmarks](../docs/benchmarks.md).

## The first climb

I expected the all-to-all exchange to fail first, and had the grid built for that. From 16 to 33
machines nothing changed. At 250 the direct exchange was fine once its connections were open. But in
two of four jobs the leader lost its seat, seconds into the tile stage, and then each successor did too.
Those jobs took 102 and 123 s, against 40 s for a calm one.

The leader's machine had no idle time. Its own process had only 40 to 50% of the core, and the rest went to
the kernel and the network tunnel, which cost by the packet. Three things fed that:

| cause | evidence | change |
| --- | --- | --- |
| Tiles of 17 million pairs were one task each, 30 ms for a cheap one: about 650 tasks a second | Every loss came in the tile stage | A task is a twentieth of a thread's share (254e578) |
| The election timeout was 1.5 to 2.5 s | Followers elected a new leader while the old one was alive | 4 to 5 s (254e578). A killed leader is still noticed at once, by its refused port. |
| The leader probed every member every 3 s, and late ones twice a second. To a leader that is behind, all look late. | 34,000 connections opened in 15 minutes | At most five probes a tick, and routine ones ten a second (653db89) |

The changes were not measured one by one. With the first two, both whole nights on 304 machines kept
their leader. The lead still changed once during the load, when the leader sent nothing to its
followers for 5.7 s. I suspect its disk, which was also taking a load, but did not confirm that.

With all three, 570 machines still failed. The first leader lasted 80 s into the job. Each successor lost
its seat within 10 to 30 s, and the job never left the count stage. I did not profile those leaders. A new one must
replay the flow and hear from every worker at once on a cold JVM, so one loss probably causes the next.

On 304 machines that code took 127.9 s for the night and 110.9 s after the changes, and 199 s to load.
With 900,000 records a machine, 16 machines took 37.0 and 28.8 s. Those reports are in commit 688e9c6.

## The second climb

Between the two came [gateways](gateways.md), a [Ratis setting](ratis-acknowledgements.md) that had made
a paused leader resign, the [warm-up](first-job.md), and one client for all of a machine's sources.
No leader lost its seat during a job, from 16 machines to 987. The two climbs ran on different
machines, so not all of the gain on 16 machines is ours.

Seconds by stage, for the first job at the same work a machine:

| machines | exchange | until the keys are made | exchange and count | match and commit | idle |
| --- | --- | --- | --- | --- | --- |
| 16 | direct | 2.3 | 5.5 | 11.8 | 12% |
| 51 | direct | 2.5 | 7.4 | 10.1 | 15% |
| 51 | grid | 2.6 | 11.6 | 10.8 | 17% |
| 250 | direct | 4.3 | 17.8 | 14.3 | 24% |
| 250 | grid | 5.7 | 29.5 | 17.0 | 40% |
| 987 | grid | 11.0 | 37.1 | 25.6 | 41% |

The night met its 120 s, but missed 25% idle time and 1.5 times the time of 16 machines. What the 987 showed:

- **Workers wait for the network.** The mean machine was 42 to 52% busy, and its node process 24 to 30%.
  In one worker's exchange, the kernel and the tunnel used more of the core than the node. TLS handshakes
  were 2.5% of its profile in the third job, and the first job was no slower, so the trouble that I had expected most did not come.
- **The slowest link ends each stage.** The machines' own monitoring listed up to eight as unresponsive to
  some of their peers, and the nodes that we counted as down were often the same ones. It got worse from job to job: 0, 1, 4, 6 and 6
  such nodes, and count stages that ended at 48, 47, 53, 81 and 57 s. The two jobs with destroyed machines
  were the last, so their 1.40 and 1.26 times mix both effects. Under pretend workers the loss of the leader costs 1.09 to 1.13 times.
- **The leader is still felt.** Its machine was 60 to 70% busy on average, and full for about 8 s at the
  start of the match. It took 3.6 s to hand out the first job's first task. Jackson was 18% of its profile.
- **Starting together failed once.** 986 new nodes called the five seeds, and `cluster create` gave up
  because one seed missed its only question. Run again, it worked, and all nodes were up within a minute. It
  now keeps trying (2ccb488), which has not been tried at that size.
- **The lead changed once during the load**, as in the first climb. The leader's machine was running
  a client and taking a load like any other. It cost a few seconds.

A stalled machine also showed a weak spot in the balance. On 250 machines one worker made no progress
for over 15 s. Its tasks may then be taken without regard to the limit on comparisons, and two workers reached 1.33 and 1.26 times the mean.

On the 987, three nights took 73.7, 69.9 and 77.0 s, with `heavy_copies` at 2.70 to 2.75 times the bound (2.3 planned). The load took 31 s.
`verify` passed in 116 s after two machines were destroyed, and the sampled pairs equalled the brute force.
On 51 machines the whole night took 365 s, with 1.4% idle time. The reports of this climb are in commit 4864171.

## The third climb

It brought the [direct exchange](exchange.md#direct-or-grid), [a lighter leader](the-leaders-core.md) and
[a quicker recovery](losing-the-leader.md). The night fell from 74 to 51 s, and idle time from 41 to 30%.
The reports of the runs on 280 and 1,000 machines were lost before they were committed, with the machine that held
them. What stands here and in the benchmarks had been read off them. Lesson: commit a report as soon as it is fetched.

Seconds by stage, for the first job on 1,000 machines at 894527a:

| stage | from | to | who waits, and why |
| --- | --- | --- | --- |
| keys | 1.3 | 7.5 | |
| exchange and count | 7.5 | 28.2 | The median fetch takes 12.1 s, against 5.1 s on 280 machines. The slowest task ends 6 s after the median. |
| split | 28.2 | 32.9 | Nearly all, for the six workers that have a giant |
| tiles | 33.2 | 50.8 | Computing alone takes 13.9 s, against 10.2 s on 280 machines |

During the exchange a core spent about 45% in the kernel, 26% stolen by its host, and 26% in the node. So the
missed targets, 25% idle time and 1.5 times the time of 16 machines, now have three causes:

- **The network's cost grows with the cluster.** The same bytes take over twice as long, and the tunnels slow even the scoring.
- **The count stage ends with its slowest worker,** and with one shard a worker nobody can help it. Four shards were slower still.
- **A giant is split by one worker.** At scale 0.016 it has 51,000 records, and in the whole night 400,000.

| option for the split | verdict |
| --- | --- |
| Copy members with overlapping cache misses (f6a41a7) | Kept: 2.4 to 1.5 s, and 1.75 to 1.05 s in a second job, in single local runs. The 4.5 s above already include it. |
| Score smaller blocks meanwhile, in a first wave of tiles | Not built. Blocks under 131,000 records have 12% of the pairs, which is 1.3 s of work, and their own split takes about as long. |
| Split a giant on many workers | Not built. Ranking needs the whole block, so it would add an exchange to save at most 4 s of 51. |

Later jobs on 280 machines were slower than the first, which I had expected to be the slowest. A job's garbage
stayed in the old generation, so the next one grew the heap into pages that the VM had never mapped, and then paused for seconds.
A node now collects between runs (894527a). On 1,000 machines the second job was then the faster one.

Starting was the weak part, and both clusters of 1,000 nearly failed there:

- In the first, all nodes joined, opened their connections and loaded at once. The leader lost its seat and most loads exited 3.
  (A second change of leader was my script's fault, which killed it.)
  Spread over 35 s, they succeeded. Voters now stay out of the mesh (f9b6f82), and in the second cluster the lead did not change.
- In the second, `cluster create` took 95 s, 32 of them without an election, while 990 nodes called the five seeds.

The job that lost its leader and a worker took 1.08 times the calm one. The worker went near the end, so that flatters it.
I then ran `verify`, the sample and the entities at once from one one-core machine. The entities took 134 s, and the other two had not ended
when I stopped them after 200 s.

## The check on 500 machines

Too little machine time was left for another 1,000. After the changes to [reading](reading-where-the-files-are.md) and
[starting](crowds-at-the-voters.md), the climb was repeated at 66c9d89 on 16, 64 and 256 machines, and the whole night ran on 500.
Nothing failed, and the checks that had been cut short passed, `verify` in 11 s.

The surprise was that 500 machines took as long as 1,000 had. Part of it is probably the machines: 16 of them ran the same job in 17 s against
22 s the day before. Scaled by that, the 500 would have taken about 62 s. So the second 500 machines buy only about a fifth on this network. That is an estimate across two days.

In the job that lost its leader and a worker, three workers passed 1.25 times the mean, and one reached 1.33. The promise covers calm jobs only.
I did not trace it: a worker's count includes attempts that were lost, and the limit gives way when stranded tasks wait.

## What to do next

1. Run the present code on 1,000 machines, best on a network whose cost does not grow with the number of peers.
2. Overlap the exchange with making the keys. A reader now starts only when every producer has ended.
3. Let an idle worker take half of a late shard's counting, once that shard has been fetched.
