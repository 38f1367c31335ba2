# Forgetting one answer walked through all sources

**Found by** a reading of [the fix for floods of answers](one-source-pushes-out-remembered-answers.md).

**How it showed.** These are processor milliseconds for 4,000 further answers in a full table, on a busy machine:

| sources | before | after |
| --- | --- | --- |
| 4,000 | 750 | 27 |
| 20,000 | 9,594 | 41 |

So a night of 4,000 libraries did not stall the log: a bundle of 250 took about 50 ms. But one entry can forget tens of thousands, as when a small node joins, and at this rate that takes seconds.

**Cause.** `RequestTable` looked at every source to find one with over half of the answers.

**Fix.** The sources are kept in order of their answers and of their bytes. Only the largest can have over half, so the same answer is forgotten.

**Test.** `SharedAnswersTest.amongManySourcesTheOldestGoUntilOneHasHalf`.
