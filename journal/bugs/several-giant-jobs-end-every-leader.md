# Several jobs on a giant block ended each leader in turn

**Found by** a tester.

**How it showed.** Five nodes of `512m` got eight jobs on a block of three million records. The leader ran out of memory, and each next one replayed the jobs and ended too.

**Cause.** Each job might plan its tiles in half of the heap, and eight might run.

**Fix.** Tiles and tasks are reserved from [one account](../one-budget-on-the-leader.md) before they are planned or scheduled, also in a replay. A preview's tiles count too, which no check had covered.

**Test.** `LargePlansTest` and `LeaderMemoryTest`.

**Cost.** Jobs whose plans together pass a quarter of the leader's heap take turns. A plan of up to 1 MiB costs an addition for each stage, and one of over a 64th of the heap one more log entry.
