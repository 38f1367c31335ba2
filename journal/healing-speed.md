# Healing at the hardware's speed

## The problem

After a loss, a commit waits until the files that it inherits are healed. So healing is on the path of every change, and its speed is the wait.

## What held it back

- A node copied files of over 1 MiB one at a time: read, then write, then sync. The network and the disk never worked together.
- An order carried 64 MiB, and the node then stood idle until the leader's next plan, at least 0.1 s later.
- A waiting commit and the monitor ordered the same files, on clusters of over five nodes even for different nodes.

Large files now share a 64th of the heap, up to 128 MiB. An order has up to eight batches, two at a time. The monitor leaves alone what a commit is having copied.

Letting the commit only wait for a hurried monitor was the other design. It has one mechanism less, but the commit could no longer say that disks are full or nodes too few, and each of its polls would list all weak files. It was not built.

## Figures

`benchmarks/healing.py bin/evenmatch 600` kills two of five nodes, after which 739 MB are missing. It counts the time in which copies arrive, and then copies and syncs the same files on twelve threads, without TLS or checksums.
These are single runs on four cores of a busy machine. The three changes were not measured apart, other changes to the transport landed in between, and no commit was waiting.

| | healing | plain copies | share | from the kill, with 5 s of grace |
| --- | --- | --- | --- | --- |
| before | 217 MB/s | 855 MB/s | 25% | 9.0 s |
| after | 514 MB/s | 1,137 MB/s | 45% | 6.6 s |

On five nodes, two losses take two fifths of all copies. So the wait still grows with the catalogue: 5 s are about 2 GB at this speed. Only more nodes, each with a smaller share, shorten it.

## Starting at once, on all machines

The figures above had no commit waiting. With one, and on 210 nodes, four things stood in the way. They come from reading, and from the plans for [a synthetic state](a-large-state.md) in which two dead nodes held 37 GB.

| cause | change | what it gains alone |
| --- | --- | --- |
| With four rings, only 28 nodes had the other copies. | A twelfth as many rings as nodes, up to 16, and fewer again from 256 nodes on | 99 senders. The busiest sends 1,331 MB, not 3,106. |
| A target picked its source at random. | The plan names the sender and the receiver that have least to do. | The busiest sender has 466 MB, and the busiest of 200 receivers 190. |
| The monitor waited 5 s, and then copied gently, as some run is always open. | While a data set is followed or a commit waits, it gives no grace and is not gentle. | Not measured apart |
| A commit had every holder open every file, and then had 32 delegates copy them, unknown to the monitor and with 10 s each. | From 64 MiB on it waits for the monitor, which takes its files first. It keeps the old way for what is left, and so still names full disks. | Not measured apart |

The rings have a price. Of all triples of 210 nodes, 0.22% now share a file, where 0.055% did. Two losses are safe either way, and a third has a shorter time in which to strike.

A node that misses one roll call but counts as up is called again for up to 8 s before its files are copied. A pause of one second would otherwise move 19 GB. A silent delegate of the roll call no longer makes its whole share look absent.

### Measured

`benchmarks/current.sh --scale 0.002 --threads 6 --memory 8g --warm 0 --seconds 26 --kill-at 18 --changes 20 --look-ups 200 --matches 5 day`, on a quiet machine of 32 cores: 1.8 million records, five nodes, and the leader and another killed.
Old and new ran in turn, and differed only by this change and that of the state. All checked answers were right.

| seconds | before | after |
| --- | --- | --- |
| until all files were healed | 6.0, 6.0, 6.0 | 3.0, 2.6, 2.6 |
| the longest wait of a change | 4.5, 4.0, 3.8 | 3.3, 2.8, 2.8 |
| the median wait | 0.88, 0.87, 0.84 | 0.59, 0.57, 0.52 |

The new build's first job was faster too, 15 s against 18, which these changes do not explain. So part of the gain in the waits may have another cause. Nine million records were not run again, and there the disk was the limit.

On four shared cores and 900,000 records, one run's log gave: 0.75 s to elect, both nodes down at 0.85 s, and healed at 5.3 s. The round reached its commit at 5.9 s and waited 0.2 s. Healing now hides behind the new leader's first round, whose code is cold.
Where machines fall silent, the election begins after 2.4 s: 0.4 s of quiet and a call of 2 s. We left that, as a leader on two cores may collect its garbage for as long.
