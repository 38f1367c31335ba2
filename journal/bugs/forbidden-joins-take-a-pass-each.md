# A chain of forbidden joins took a pass for each

**Found by** the author of [joining whole entities](../joining-whole-entities.md). It was a known issue.

**How it showed.** Each `--together` of a chain became forbidden once the next acted as a move. The leader keeps the tasks of all passes, so thousands of them could fail a run on `384m`.

**Cause.** Only a whole pass of stages could tell which joins were forbidden next.

**Fix.** Before a third pass, the task `FindMoves` looks up the records that such joins connect, and plays all further passes with the `RegionJoiner` that repairs use. The third pass then takes its moves, and is the last.

**Tests.** `ForbiddenChainsTest` counts the stages, and compares the entities with the definition. A chain of 3,000 took 5 s on five nodes of `384m`.

**Cost.** Two more stages in a run that needs a third pass. The task's time grows with the square of the chain's length.

**Still open.** The passes remain if the connected records do not fit in one task, at about 1 KB each, or if one pass over them scores a million pairs. They also remain for a result that older normalizers made, whose pairs cannot be scored again.
Freeing each pass instead would need a new command in the log, which holds every pass's steps and files. `ForbiddenChainsTest.norDoesOneThatOutgrowsATask` is expected to fail.
