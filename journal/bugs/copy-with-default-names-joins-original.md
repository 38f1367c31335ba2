# A restored copy whose nodes have default names merged with its original

**Found by** an independent test of [the fix for restored copies](restored-copy-acts-on-the-original.md).

**How it showed.** In two ways. With the original running, the copy's nodes followed its leader, and a `drop` sent to the copy removed the original's data set.
With the original stopped, the copy needed `cluster recover`, and then took over the original's nodes.

**Cause.** A default name comes from the address, so no restored node had a voter's name. With no voter answering, the copy did not count as moved, and called the addresses in its log.

**Fix.** A node whose name is no voter's answers for the voter under whose Raft id it holds a log. Such a copy now starts by itself, as a moved generation, with new ids for the new names.
A search calls the addresses in a log only if some voter is still at its own.

**Test.** `HistoryIT.copyWithNewNamesStartsApartFromItsRunningOriginal`, `RecoveryQuorumTest`.

**Cost.** If the first start under new names is cut off before most voters have the new log, it takes `cluster recover`. A former voter whose log no longer names it finds the others through its seeds alone.

Matching by the name in a log's id would have been too loose: a node with an old log could answer for whoever has that name now.
One of two reruns of the second case reported a loss that was none. On a busy machine, its `load` gave up after the 5 s for a first contact, and was never confirmed.
