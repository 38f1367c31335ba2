# Faults on each kind of file

## Problem

The harness broke whole disks, and damaged files at rest. Testers found bugs with single failed calls, but only when they aimed: 209 random faults had shown none.

## Options

| option | verdict |
| --- | --- |
| A file system provider in the node's JVM | It misses `java.io`, which Ratis uses, and changes the program under test. |
| FUSE, or a faulty block device | They need root, and a device knows no file names. |
| A preloaded library, with its rule in a mapped file | In use. It needs `cc`, and cannot reach mapped memory or renames. |

`FileEpisodes` plays seven kinds of file, three effects, and the leader as reader and as writer. Some files are used only when a voter starts, so those episodes restart one.
The 42 episodes take too long for every build. CI tests the library alone (`FaultyFilesTest`), and the long tier plays them all.

## Wrong guesses

- The first run struck no temporary file, as the clients' work fits the heap. `SpillingClient` now sends archives and runs a wide job on the smallest nodes, and a run fails if a kind was missed.
- A coin chose whether the leader read or wrote, and it left out the stuck log. Both are played now.
- One call in four often missed the few calls of a start. All of those are struck now.

## Runs

All ran on three busy cores, so the times say little.

| seed | kinds | result |
| --- | --- | --- |
| 1, before the fixes | all, 21 episodes | It showed [the bugs of snapshots](bugs/failed-snapshot-keeps-voters-out.md) and [one at the start](bugs/two-slips-at-a-nodes-start.md). It was broken off before its check. |
| 2 | log and snapshot, 12 episodes | No violation in 147 jobs. Behind a leader's stuck log or snapshot, a new job took 23 and 25 s. |
| 3 | scratch and uploads, 12 episodes | Every fault landed, and no violation in 124 jobs. With the scratch files of two nodes stuck, a new job once took 100 s of the 120 allowed. |
| 41 | store, checkpoint and state, 18 episodes | No violation in 166 jobs. 33 of 36 faults landed, and a new job took at most 15 s. |
