# Entity rules ran out of memory on a component of 20 long records

**Found by** an independent test of the documented limits.

**How it showed.** On `512m` nodes, `entities` failed with exit 4 for 20 records of 3.9 MB, or 900 of 120 KB.

**Cause.** A component of up to 1,000 records was collected whole before it was scored, however long they were.

**Fix.** One whose records pass a twelfth of the task's memory goes to scratch space. `SlicedComponent` scores it two slices at a time.

**Test.** `LargeReadsIT.aComponentOfLongRecords`. `EntityRulesTest.equalsTheDefinition` checks the slices' answers, as its small memories lead there.

**Cost.** Such a component is scored pair by pair, which is slower than as a tile.
