# Two values that spelled column names made a row a header

**Found by** an independent test of the fixes to readers and reads.

**How it showed.** A row with the state `ID`, the word `email` and no id became the header, and 987 of 1,000 records replaced each other with exit 0. With an id, the same row refused the file.

**Cause.** The fix for reordered headers asked for only two known names.

**Fix.** A row that is not mostly known names is a record if any value has no letter or is an address. If it could still be a header, and its id column is elsewhere, the file is refused.

**Test.** `TableReaderTest.twoValuesThatSpellColumnsMakeNoHeader`.
