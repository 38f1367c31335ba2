# A reject that told a wrong id took its record away

**Found by** an independent test of the fix for [hidden ids](rejected-record-leaves-holding.md).

**How it showed.** The record left the holding with exit 0 after `a,b,55,c,d` under `title,id,year`, the cut lines `{"id":5` and `{"by":{"id":9}`,
a JSON line that ran into the next, or a 001 that lost its terminator.

**Cause.** Any value that might be the id was taken to rule out all others.

**Fix.** Each value that may be the id keeps its record, but only one that is whole and in its place rules out the others (`RejectIds`).
A row tells every cell between the id's two places. A JSON value must have its end and be an outer one, and a first MARC field must not contradict its directory.

**Test.** `RejectIdsTest`: `aCutOrNestedValueDoesNotPassForIt`, `aLineThatRunsIntoTheNextTellsBoth`, `aFieldThatRunsIntoTheNextDoesNotPassForIt` and `aRowTellsItFromEitherEnd`.

**Cost.** A JSON line that breaks off right after a numeric id, or is damaged right after any, now has a hidden id, so its dump may remove no record.

**Not chosen.** Taking an id for hidden whenever it is not stored. A bad new record never gets stored, so it would refuse its dump every night.

**Why the rest stays open.** Take a holding with 55, and the short row `5`. One library's row of 55 was cut. Another has withdrawn 55, and has a bad new record 5.
Or take a holding of 5 and 20, and the row `5,20,000 leagues`. One library has a comma in the title of 5, and has withdrawn 20. Another has a stray cell before 20, and has withdrawn 5.
In each pair the bytes, options and holding are the same. In the second, keeping both loses nothing.
`StoredVersionsTest.aRecordWhoseIdADumpLeavesOutStays` and `aWideRowKeepsNoWithdrawnRecord` are the known issues.
