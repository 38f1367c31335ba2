# A long record with a late title was exported in parts that did not join

**Found by** an independent test of the clients and connectors.

**How it showed.** A record with 2,000 items before its 245 was written as ISO 2709, and loaded again with 509 of them.

**Cause.** The 245 fell into the second part, which a reader takes for a new record. The writer moved only surplus numbers behind the title.

**Fix.** In a record that is continued, every 245, the first 001 and 008, and the first of each control field before the title go before the first field with a higher tag, and into the first half of the first part.

**Test.** `MarcFormatTest.alsoIfTheTitleComesLast`.

**What failed.** At first only the 245 moved. A test of that fix left a late 008 in the last part, so the record loaded again without its year and language (`lateControlFieldsGoIntoTheFirstPartToo`).
Then all control fields moved. A second test showed that this parted holdings from their own 008s, and that a hundred long 009s pushed the title out again (`theControlFieldsOfHoldingsStayInPlace`, `manyControlFieldsLeaveTheTitleInTheFirstPart`).
The first of those tests also showed that 008s beyond the hundredth had been moved to the end as surplus numbers. They now stay.
A third test put the only 008 after both the title and the items, so the first 008 now always moves. A 006 or 007 there stays, as it may be a holding's, and is not read when the export is loaded.
