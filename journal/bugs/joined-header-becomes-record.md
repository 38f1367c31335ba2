# In joined CSV files a reordered header loaded as a record

**Found by** an independent test of release 0.4.0.

**How it showed.** The rows below it got wrong ids and replaced others, with exit 0.

**Cause.** A quick test looked only at the first cell, as written. In turn, the data row `name,2,ID` was taken for a
header.

**Fix.** Every cell is tested for the id column's name. A row that also names known columns is a header if its cell in
the id's place is blank or a known name, and a record if that cell has no letter. Anything else could be either, and
refuses the file.

**Test.** `TableReaderTest.aSecondHeaderIsNeverARecord`.

**Cost.** A look at each cell's first byte, and outside the fast path a copy of its start. Joined files in which a new
column takes the id's place must be loaded apart.
