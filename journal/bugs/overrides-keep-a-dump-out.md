# Steady overrides kept a dump out

**Found by** a tester, in [the fix that orders overrides with their sources](given-up-change-lands-across-an-override.md).

**How it showed.** Beside three overrides a second on its source, a dump of two million records exited 3 after 81 seconds: "other changes to the data set keep getting in first".

**Cause.** An override now overtakes a dump, which is then counted again. The dump got a turn for that, but only loads waited for turns.

**Fix.** An override waits for the turns of its sources' uploads. One that has a turn of its own goes first, so that no two wait for each other.

**Test.** `OverridesTest.anOverrideWaitsForADumpsTurnUnlessItHasItsOwn`.

**Cost.** An override may wait for one count of a dump, for a minute at most. Its call to the leader now comes before its log entry, and not after.
