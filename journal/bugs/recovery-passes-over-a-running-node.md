# A forced recovery passed over a running node that could not answer

**Found by** a tester.

**How it showed.** One read of the only newer checkpoint failed. `cluster recover --force` exited 0 with an old log's state, whose files were gone.

**Cause.** `Checkpoints` took any error for "no checkpoint", and `Threads.askAll` dropped every failed answer. So a slow holder, or a node that could not read its log, looked like a dead one. One failed read also let an older checkpoint replace a newer.

**Fix.** Only a missing file or bad bytes mean no checkpoint. `Threads.poll` gives the failures beside the answers.
If a node fails a recovery's search, `LogSearch` asks for its status, which needs no disk. A node that is up gets a second, longer try. If that fails, the recovery refuses and names it, before any id is drawn.
The same holds for a checkpoint, for a node of another release, and for the best log on a failing disk.

**Tests.** `CheckpointsTest.oneThatCannotBeReadStopsARecoveryAndIsNotReplacedByAnOlder` and `aHolderThatFallsSilentStopsARecovery`, and `UnheardNodeIT.aForcedRecoveryNamesARunningNodeThatGivesNoReport`.

**Cost.** The operator must repair or stop such a node. A recovery's search waits 3 s longer in each round that meets a dead machine, and up to 15 s longer for a stalled one.

**The other callers of `askAll`** count answers towards a majority, repeat their step, or compare with the nodes that were asked. `SeedCheck` lets an empty node join beside a silent seed on purpose.
