# Records travel once, with their keys

## Problem

The analysis pass must count blocks, and the match pass needs each block's records in one place.
The starting design does this in several all-to-all rounds: keys out, heavy keys and ranks back,
records out. Earlier trials on 324 machines took 4.6 s for an all-to-all round that carried almost
nothing, so at 1,000 machines the number of rounds matters as much as their bytes.

## Options

These were worked out from entry sizes before any code existed. The second was built later, and [saved far less](keys-first.md).

| design | all-to-all rounds | bytes a record, estimated |
| --- | --- | --- |
| Send the record with every key, and count where it lands | 1 | 400 |
| Send keys, answer which blocks own pairs, then send records only there | 3 | 215 |

The second saves bytes because most ISBN and OCLC blocks own nothing: their pairs already share a
title key. But it needs a way back from each block to its records' machines, a second read of the
input, and two more barriers, each as slow as the slowest machine.

## Choice

One exchange. An entry is a key, the record's earlier keys, its id and its compared fields. The
block distribution matrix is then implicit: a shard holds a key range's rows, by producing task, and
the leader gets one line for each class of block size.

Counting drops singletons and blocks that own no pair, and writes the rest grouped and sorted by
size class. So the threshold for "heavy" can be chosen afterwards, from exact counts, and is simply
a partition number.

A giant lands whole on one machine: 400,000 records are about 50 MB. That machine ranks it and cuts
it into sub-blocks while all others score small blocks. The price is a limit: a block must fit in a
quarter of a node's heap.

Sub-blocks are stored like any file, in three copies spread over the cluster. Kept only on the
splitting machine, a giant's 20 or so copies would all leave through one core, and that machine's
death would stall 250 workers.

## What it costs

- Entries grow with the square of a record's key count, so jobs with many keys [send them first](keys-first.md).
- Each heavy record reaches the counting worker as well as those that score it. `heavy_copies`
  counts that, which adds 0.19 of the bound at 1,000 workers and up to 0.96 at 10. It does not count
  the store's three copies, which are redundancy, like those of the input.
