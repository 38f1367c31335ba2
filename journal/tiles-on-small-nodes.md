# Tiles on small nodes: fewer bytes a row, and more memory a task

## The problem

On nodes of 512 MiB, the MARC night's job took three times as long as on 4 GiB, and its tiles six times.
A profile at scale 0.001 showed why. Preparing sub-blocks took 43 s instead of 6, scoring 29 instead of 14, and the collector 53 instead of 8.

A prepared map sheet took 20 KB. Its 54 readings of the part are 6.3 KB of text, and each was kept in a dictionary, a table of words and two inverted indexes.
A task had 25 MiB, so a sub-block had about 200 such rows, and the cache of 20 MiB held five sub-blocks. Everything prepared lived long enough to be promoted.

## The limit

If a worker holds H rows, it prepares at least one row for every H pairs. Both the cost of a row and 1/H grow with a row's bytes, so the cost of a pair grows with their square.
At 35 µs and 1,000 rows, that was 35 ns a pair before any scoring, and the collector doubled it. At 11 µs and 8,000 rows it is 1.4 ns.

## What each change gains

These are processor seconds in profiles of five one-thread nodes at scale 0.001. Each is one run on a busy machine. The keys stage is a yardstick for that machine's speed.

| after | preparing | scoring | collector, whole job | yardstick |
| --- | --- | --- | --- | --- |
| Nothing | 43.4 | 29.0 | 53.0 | 17.0 |
| Packed lists, arrays without spare room, joined slices (6655c803) | 11.1 | 20.1 | 11.2 | 24.1 |
| [Cheaper joins](cheaper-joins.md) (928ec7dd) | 6.9 | 12.7 | 7.6 | 20.9 |
| A task holds its band, and is longer (04d16c29) | 7.3 | 17.9 | 11.9 | 24.8 |
| A task gets 100 MiB (7c725c6d), and strips are sized in fewer tries | 4.1 | 8.9 | 6.8 | 21.7 |

| a prepared row | bytes before | now | µs before | now |
| --- | --- | --- | --- | --- |
| Map sheet | 20,400 | 5,100 | 26 to 42 | 10 to 13, with packing |
| Varied title | 4,200 | 2,600 | 6.2 | 3.6 to 4.4 |
| One title | 1,500 | 870 | 2.1 to 2.8 | 1.6 |

## Choices

**A packed list is one value of an ordinary column.** Selecting, concatenating, storing and numbering then needed no change, and all move an eighth of the list's bytes.
The code knows nothing of words. Storing the words' hashes too would have saved about 3 µs a row, but would have made a hash function part of the stored format, and nearly doubled a stored sheet.

**Hashes only choose the lists to unpack.** Checking each candidate pair on its text would be simpler. But one common word then costs microseconds for every pair.
Unpacking the candidates in batches and joining them as before is never much worse than the old design. With one word for each value, sheets with equal numbers were all unpacked, which was 28% of a tile. A second word cut the tile from 12.9 to 7.6 ns, in runs that differ by up to a third.

**Slices are joined after gathering.** The plan cuts by the length of the text, since it cannot know what will pack. Joining neighbours afterwards needs no guess.

**A task of tiles runs alone on a one-thread node.** The node divides 100 MiB among four slots, of which one computes. The price is that nothing computes while that task waits for the store.
Nodes with several threads and little memory keep their shares, and so their smaller sub-blocks.

## A wrong guess

From the budget's floors I worked out that a small node's cache had no room at all, and made tasks hold their own band. I had taken the node to have one slot. It has four, so the cache was there and the task had a quarter of what I assumed.
That change alone gained nothing measurable. It stays because it is how a task uses the larger memory.

## On a quiet machine

Commits 140a5c70 and d44ed854 ran in turn, three times each, under `benchmarks/cost.py`. Five new nodes of 512 MiB had run scale 0.00002, and then ran 0.0002.
The first run of d44ed854 shared the machine with the two larger clusters below.

| processor seconds | before | after |
| --- | --- | --- |
| Tiles | 24.1, 16.8, 24.4 | 9.6, 8.1, 9.3 |
| The job | 59.7, 56.0, 62.1 | 60.5, 39.9, 45.9 |

At scale 0.005, d44ed854 ran once. Its job took 284 s on 512 MiB and 291 on 4 GiB, with tiles of 62 and 57. An earlier commit had taken 955 and 306 on another day.
So small nodes no longer cost more. But tiles still take 13 µs a record on both, with compiling, collecting and storing, and **the aim of 6 is missed**.
