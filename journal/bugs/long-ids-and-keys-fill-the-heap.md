# Long ids and keys filled a node's heap from outside any share

**Found by** runs with input at the limits on three `384m` nodes, in search of what makes a node's own thread run out. No node ended in them.

| input | what showed | now |
| --- | --- | --- |
| 100,000 ids of 1,019 bytes | The job and its preview failed, after filling a heap 51 times. A result's section held 16,384 ids of any length, in several copies. | A section also ends at 1 MiB of ids. |
| Keys of 3.9 MB | Each preview's answer had 39 MB, and took no share of the requests' heap. With its matrix it spells over 1,000 keys. | It takes a share once its run has ended. Its keys share a million characters. |
| `explain` in an entity of those ids | It filled the heap. It unpacked 16 pages of the entity at once, and held lists of 100,000 ids and all that its search reached. | Pages are unpacked in turn. Lists, searches and look-ups are bounded in bytes. |
| Many keys under entity rules (from reading) | An owner's estimate left out its table from keys to classes. | It is counted. So are the ids that a scan of the result holds. |

**Tests.** `SkewTest.longIdsMakeNoLargeSections`, `LookupTest.aPreviewSpellsLongKeysInPart`, `EntityRulesTest.aListOfLongIdsIsCutByItsBytes` and `theKeysOfAClassCountTowardsTheHeap`, and `EntityFileTest` for the turns.

**Cost.** With ids of over 64 bytes, tiles repeat their ids more often. The layout of the files is the same.

**Four `explain` calls at once** in the entity of long ids were tried again later. No node ran out of memory or stopped answering, but the calls are slow: they took 170 to 260 s on four shared cores.
Each of their look-ups unpacks all ids of the result files that it touches, and that remains. An id is now decoded once for a batch of pairs (`LookupTest.anIdInManyPairsIsDecodedOnce`), and lists of members are read only when needed.
Before those two changes the calls passed a limit of 200 s, under another load, so what they gain was not measured.

That is slowness and no hang. In two more runs on three `384m` nodes, with 100,000 ids of 1,019 bytes in blocks of 10 and of 200, four calls at once ended after 41 to 59 s, and no node went down.
Loads and `cluster status` took under 5 s meanwhile. `datasets` and `pairs --record` waited up to 51 s for a share of the heap, and then succeeded.

**Parted records** of a component of 30,000 such ids did fill the heap: of four calls to one node, two took 76 s and two failed. Each holds several lists of 12 MiB, more than its share.
In components of over 10,000 they now take turns, one for each 120 MiB of heap (`EntityRulesTest.aLargeSplitComponentIsExplainedInTurn`). All four then answered within 14 s.

**Still open.** A million keys and records of 3.9 MB have [their own entry](million-keys-fail-on-least-memory.md). An owner's memory under entity rules is still an estimate.

A node still exits if its own thread allocates while a task holds all of the heap. `OutOfMemoryHandlerTest` shows that without a race.
The JVM has no quota for a thread, so a cure needs every allocation of every task to be announced, or tasks in a process of their own.
Other reserves were tried in a heap of 136 MiB, which one thread filled before another asked for 4 MiB: soft ones of 4 and 64 MiB, two soft ones of 32, and a firm one of 64. The second thread ran out each time.
The collector frees every soft reserve for whoever asks first, and a firm one helps only after the error has been thrown.
Refusing a task by what it announces was ruled out: those figures are generous, and would refuse jobs that pass today.
