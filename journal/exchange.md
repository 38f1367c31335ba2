# Sorted blocks, fetched directly from their sources

## Problem

At 1,000 nodes the main exchange has 7,000 producers, 11,000 partitions and 4,000 consumers. One
producer has about 4 KB for a partition. On few nodes, its CPU cost for each byte counts instead.

## Storage

A buffer for each partition would be 11,000 mostly empty buffers a task. A task instead appends to one
reused buffer, and a counting sort turns each bufferful into a block of exact size. That is two copies
a byte. A consumer's adjacent partitions are one slice of each block, sent as it lies; local ones are
not copied. In a profile of the analysis, writing and sorting took 5% of the samples, so a design with
one copy was not built.

Scratch files use `RandomAccessFile`. Cancelling a task interrupts it, and an interrupted reader
closes a `FileChannel` for every other reader too.

Each output has a digest of its partitions that does not depend on the buffer's size. A remade output
must match it, since equal summaries would not show records that moved between partitions.

## Dependencies

7,000 times 4,000 edges would not fit the leader. Tasks that read the same range of producers share one
object with two counts: producers missing, and readers still to run. A task must run if it has no
result, or if its output is missing and some range of it has such a reader. Remaking from lineage
follows from that one rule.

A released stage is kept until its readers' partitions are released too. Otherwise one lost shard late
in a job would have every node redo its keys.

## Direct or grid

Both were built. The last commit with the grid is f9b6f82, where `-Devenmatch.exchange` forces either. A relay kept the blocks that it
fetched as its output, so the second hop cost network time but no sort.

The grid first started at 160 workers, when a full mesh of 1,000 nodes cost each about 17 s of
handshakes. The lean transport cut that to 3.6 s, about what a second hop of 360 MB costs at
100 MB/s. Earlier trials on 324 machines found the two designs equal over plain TCP. The switch moved
to 400 workers, by reasoning alone. On 250 real machines, from the end of the keys stage to the
end of counting, the grid took 21.2 s (one run, on warm connections). Direct took 27.0 s in the first job
after the start, and then 15.4 and 12.5 s. On 16 machines direct took 10.8 and 9.3 s. So direct wins at 250
once its connections are open.

A later comparison on 250 machines gave each design a new cluster and three jobs (2ccb488). From the keys to
the end of counting, direct took 17.8, 11.7 and 13.6 s, and the grid 29.5, 23.9 and 16.3 s. In the first two
grid jobs a live node counted as down, which I cannot lay to the design. On 51 machines direct took 6.2 to 8.2 s
and the grid 9.9 to 11.6 s. So direct wins on cold connections too. It grew by about 7 s from 51 to 250 machines, and at
that rate would match the grid's 36 to 43 s at 987. That guess was wrong.

The first grid had one relay a worker. With a fifth of 1,000 pretend workers at half speed, relay and
count took 17.2 s against an ideal of 11.7 s: every column waited for its slowest relay, which nobody
could help. With four relays a worker they took 13.8 s.

On one cluster of 1,000 machines (894527a), the night took 51.4 and 47.7 s direct, and then 75.5 s through the grid.
Workers were idle for 31, 29 and 49% of that. The grid saves connections and pays in bytes, and
on these machines bytes are dear: each costs about 15 ns of a core, mostly in the network's tunnel. It had
lost at 51, 250 and 1,000 machines, so it was removed.

That verdict was wrong for 1,000. The connections to every node stayed open in the grid's run, so it paid for both designs, and
the store's traffic bypassed it. [A grid in the transport](few-peers.md) now serves above 256 nodes, and replaces the `Mesh` below.

## Making direct work at 1,000

| problem | how it showed | change |
| --- | --- | --- |
| The first job opens a million connections, and a quiet tunnel takes seconds to wake | At 250 machines the first exchange took 17.8 s, later ones 11.7 and 13.6 s | `Mesh` opens them slowly after joining, and keep-alives hold the tunnels open |
| One silent link holds up a stage | Count stages ended later with each machine that lost links | After 1.5 s without a byte, a request also goes by way of a node that has answered |
| A lost source made every reader start its fetch again | By reading. Every reader has a part from every source. | `Gathering` keeps what has come |
| Four shards a worker mean four million small answers | See below | An answer should have 1 MiB |

Whole jobs on 280 machines, with 900,000 records each, at 76e7275:

| shards a worker | requests at once | seconds |
| --- | --- | --- |
| 4 | 8 | 36.0, 34.5 |
| 1 | 8 | 27.9 |
| 1 | 32 | 31.4 |
| 1 | 3 | 33.2 |

I had kept four shards so that fast workers could help slow ones. But hundreds of attempts were then
moved and cancelled, and each had fetched from everyone. The last two runs also met
[a growing heap](the-night-on-real-machines.md#the-third-climb), so they do not show that eight is best.

The first three changes were not measured one by one. No detour was taken in the three jobs on 1,000 machines that
were traced, so only tests show that it works. The mesh has a price: keeping 1,000 tunnels awake takes about a fifth of each core even
when idle, against 8% at 280. A real network would not charge that.

Compression was costed and not built in: 7 ns a byte, to save 31% of about 15.

## In detail, as of release 0.6.0

### The exchange

A task's partitions stay on the node that made them. A reader fetches them with one request for each node,
[directly or through relays](../docs/architecture.md#scheduling). Each thread gets up to four shards, or more if the shards are large. It gets fewer if an answer to a fetch
would fall under 1 MiB, so the benchmarks' night has one shard a worker from about 160 workers on.
