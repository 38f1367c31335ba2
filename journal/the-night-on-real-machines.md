# The leader's core, not the exchange, limits the cluster's size

## Problem

The goal was the whole night in 120 s on 1,000 one-core machines. Only 304, and later 570, could be had.
The figures are in [the benchmarks](../docs/benchmarks.md). This is how the climb went.

## What I expected, and what happened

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

## What to do next

1. Fan heartbeats and task reports in through group leaders, so that the leader hears √N nodes. The
   starting design said to do this past half a core, and I put it off because the process alone stayed
   below that. The machine did not.
2. Keep loads and stored files off the voters in a large cluster.
3. Shrink the exchange, which is 40% of the night at 304 machines. The tunnels cost by the byte, so
   the three-round design in [one exchange](one-exchange.md) deserves a real trial.
