# A block of long records could have more tiles than the leader can hold

**Found by** a reading of the planner. It was not shown on real nodes.

**Cause.** Only the cut by members kept to about 200,000 tiles. The cut by bytes made three million of a 10 GB block, and each could be a task.

**Fix.** Sub-blocks then grow past 4 MiB, up to a sixteenth of a task's memory. Tasks grow so that there are about 200,000 at most. If the tiles still would not fit in half
the leader's heap, the job fails before gathering, and says what to change. The 128 bytes a tile are counted from the code, not measured.

**Tests.** `BlockCutsTest` and `PlannerTest.aJobOfVeryManyCostlyTilesHasFewerTasksThanAResultMayHaveFiles`.

**Cost.** Such a job is refused on small nodes. To run it there, a plan would have to name ranges of tiles, in the manifest too.
