# A sound quoted TSV value was split into records

**Found by** an independent test of release 0.4.0.

**How it showed.** The inner lines of a pasted table replaced two records.

**Cause.** Any two whole lines inside quotes counted as rows.

**Fix.** The lines in which the quotes open and close must both be whole. If they are not, and the row has the wrong
width too, whole lines inside refuse the file.

**Test.** `TableReaderTest.aQuotedTableInAValueIsNotSplit`.

**Left open.** If both lines are whole, a sound value and two stray quotes are the same bytes: see [stray
quotes](stray-quotes-join-csv-rows.md).
