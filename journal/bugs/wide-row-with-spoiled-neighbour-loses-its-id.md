# A wide row lost its id beside a spoiled cell

**Found by** an independent test of the fix for [hidden ids](rejected-record-leaves-holding.md).

**How it showed.** `5,caf?,x` with a bad byte, under two columns, refused the dump. With `--max-shrink 100` it took the record 5 away.

**Cause.** If one of the cells that may be the id was spoiled, none was told.

**Fix.** Each is told. Whether the id is also hidden is a separate question (`RejectIds`). An id in the first or last column is hidden if that cell is spoiled.
Elsewhere it is if any of those cells is spoiled, unless that is garbled prose: several words, or letters without a digit.
A bad byte beside a digit always counts: a first try took `55?Salt and sand`, whose delimiter was garbled, for prose.

**Test.** `RejectIdsTest.aWideRowTellsItBesideASpoiledCell`. `aRowTellsItFromEitherEnd` now compares every list exactly.

**Cost.** A garbled id without a digit, or with a space, can pass for prose in a short row, or in a middle column of a wide one.
