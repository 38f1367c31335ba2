# Steady small loads filled the leader's heap

**Found by** a tester, with 200 writers for 4,000 sources on five nodes of `512m`, which shared three cores.

**How it showed.** Within five minutes, throughput fell from 200 to 55 loads a second, and publications waited two minutes. Nothing was refused, and the cluster stayed slow afterwards.

**Cause.** Heap dumps show that the leader's live heap outgrew its old generation of 166 MB, so nearly every collection was a full one.
The 16 recent publications kept every batch of the overload, as slow rounds span many loads. Three caches each held a list of all sources for 16 editions, 14 MB together. The limit on metadata lay at twice the batches that the leader had.

**Fix.** Publications are archived early once they alone keep many batches. A crowded leader [holds small loads to a pace](../pace-of-small-loads.md), and refuses the excess at once. Those caches are sized by the heap.

| one run each | before | after |
| --- | --- | --- |
| loads refused, and the median time that took | none | 17,647, in 0.04 s |
| the median and the longest wait for a publication, s | 46 and 85 | 32 and 70 |
| afterwards: loads a second, of 50 | 43 | 50 |
| afterwards: the median wait for a publication, s | 32 | 12.5 |
| long collections on the leader | 88 | 79 |

**Still open.** On such nodes the leader collects too much even at the pace. It needs about 120 MB beside its batches, and 4,000 busy sources keep some 20,000 batches between compactions.
The rounds of this small data set also read every batch for their entities. Larger nodes were not measured.

**Disks.** The five folders grew from 62 to 276 MB. Stored files were 64 MB of that, and all went within 10 s of dropping the data. The rest was Raft logs and copies of the metadata.
The room that a node reserves for snapshots and checkpoints stays at the size that its largest metadata needed.

**Tests.** `LoadPaceTest` and `ArchiverTest`. `LoadPaceTest.aLeaderGetsRoomAgainAtThePace` shows an open part: with rounds of a minute, the four publications that stay keep a small leader crowded.

**Cost.** A crowded leader takes only 64 small loads a second, even if it could have kept up with more.
