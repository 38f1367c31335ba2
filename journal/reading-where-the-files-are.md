# Look-ups and `verify` run where the files are

## Problem

On 1,000 machines, the pairs of a record in small blocks took 0.73 to 1.4 s against a goal of 1 s, and
those of a giant's member 1.8 to 2.4 s. The first look-up took 3.7 s. On 304 machines with the same data
the slowest small one had taken 0.38 s. A call for 1,000 records took two minutes, and `verify` 116 s.

## What the path did

These come from reading the code. None was profiled on the large cluster.

| cost | why it is worse in a large cluster | change |
| --- | --- | --- |
| A holder made a string of every id in the key's shard | A shard is not halved below 1 MiB for each worker, so at 1,000 it is a machine's whole share | Ids are compared by a hash of their bytes |
| All files of a shard were asked of their first holder, which is mostly one node | Each call beyond the first needs a new TLS connection, and they share one core | The holder with the fewest open calls is asked |
| The record took about eleven reads in turn, each from a random holder, and its whole segment crossed the network | Few of those connections are warm | One call for the index and one for the row, which run on a holder |
| Four calls to the leader, each a log entry | They go through a gateway | Two: the hold, whose answer opens the job, and the id's batches |
| The first look-up fetched the whole snapshot | 6 MB for 5,000 pretend batches, against 1.2 kB for one | Up to eight ids fetch only their own batches |
| Holders ran the code for the first time | With 1,000 holders, most look-ups meet such a node | The warm-up plays look-ups |
| One silent holder cost 2 s for a read and 15 s for a scan | A giant's member needs about 100 holders | A second holder is asked after 250 ms |
| A tile's pages were visited place by place, and all its ids sent | It is not | Runs without a wanted place are stepped over, and only the ids of found pairs are sent |
| With many records, every file was sent all ids, and rank lists were fetched in turn | More files | A file gets its own ids, and holders search the rank lists |

`verify` looked up the 2,000 records of its sample the same way, four segments at a time. It made a call
for each file, visited each pair, and had 64 nodes check their copies at once. Now it sends files with the
same holders in one call, counts by runs where a page's shape proves its pairs valid, and asks 512 nodes.

No stored format changed.

## Numbers

Before is f91f846 and after is 585e4c8. One-thread nodes shared eight cores of a busy VM, and were restarted
before each series. The night is at scale 0.008 and the giant is `--giant 400000`. Its jobs ran with the least
shard raised 125 times, which gives eight nodes the shards of a thousand. Times are those of `curl` against one
node, which had already given the job's report. Bytes are those on that node's own connections to others.

| | 8 nodes, before | after | 40 nodes and 1,031 batches, before | after |
| --- | --- | --- | --- | --- |
| 100 small look-ups: median; slowest | 0.079; 0.35 s | 0.062; 0.23 s | 0.070; 0.24 s | 0.056; 0.15 s |
| bytes for each | 1.4 MB | 35 kB | 620 kB | 33 kB |
| connections opened by all | 12 | 4 | 48 | 5 |
| 20 members of the giant: median; slowest | 0.80; 1.02 s | 0.19; 0.24 s | 0.45; 0.60 s | 0.18; 0.36 s |
| bytes for each | 9.1 MB | 3.7 MB | 10.2 MB | 4.0 MB |
| connections opened by all | 38 | 7 | 308 | 74 |
| 1,000 records in one call | 2.2 s, 389 MB | 0.8 s, 15 MB | 3.8 s, 370 MB | 1.1 s, 20 MB |
| the 20 members in one call | 6.9 s | 1.6 s | 6.7 s | 1.8 s |
| `verify`, night | 3.6 s, 344 MB | 1.3 s, 0.6 MB | 6.0 s, 398 MB | 2.1 s, 2 MB |
| `verify`, giant | 37.4 s | 3.8 s | 50.1 s | 4.7 s |

Both calls for many records equalled `generate --pairs-of`. A second series on eight nodes was slower on both
sides: medians of 0.089 and 0.077 s for small look-ups, and 0.87 and 0.22 s for the giant. With one node
then paused, the slowest two of 30 look-ups took 15.2 and 2.1 s before, and 0.31 and 0.30 s after.

The local network is free, so small look-ups never showed the large cluster's times. The bytes and
connections are the evidence that they will fall there.

## Choices

None of the alternatives was built.

- **At most four second calls are open on a node.** If it has to open 100 connections, every answer is late
  through its own fault, and a second call for each would triple that work.
- **An overtaken call is left to end.** Interrupting it would close its connection. While it hangs, it also
  steers later calls to other holders.
- **The snapshot is not fetched in the background** after the first look-up. That would save one call to the
  leader each time, but take the node's only core during the next look-ups. It is fetched and kept when an id
  lies in over 32 batches, as with random ids.
- **The result has no index from a key to its section.** It would spare a holder the shard's other ids, but
  change the format, and older results would still need the scan.

## Left

- A node's first read of a job decodes the manifest. A pretend one of 25,000 files took 0.7 s on one core of a cold JVM.
- The voters of a large cluster keep no standing connections, so a look-up through one opens its own.
- A giant's answers are still 9 bytes a pair.
