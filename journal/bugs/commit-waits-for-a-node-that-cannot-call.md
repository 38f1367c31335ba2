# A commit waited 20 s for a node that could not call out

The harness found it with seed 904. The [cause was only inferred](../half-cut-leaders.md#a-commit-that-waited-for-the-old-leader), and its fix had no test in the store.

**Cause.** Such a node takes the order to fetch a copy and never finishes it.

**Fix.** None was needed beyond d5e91de, which gives the call up once the node counts as down.

**Test.** `FileStoreTest.restoringGivesUpOnACopyOnceItsNodeCountsAsDown` sets the case up. Without that fix it is still waiting after 15 s.
That shows the mechanism, not that seed 904 met it. A worker's large-packet fault that once took 21 s remains unexplained.
