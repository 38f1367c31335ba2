# A sound CSV value whose lines end in commas was refused

**Found by** an independent test of the check for stray quotes, which caused it.

**How it showed.** A two-column file with an address, a verse or a list of numbers in one cell exited 2. No release had this.

**Cause.** With two columns, "Camden," has as many cells as a row, and two such lines counted as hidden rows.

**Fix.** Between commas or semicolons, a line with only one value is no sign of a row.

**Test.** `TableReaderTest.linesThatEndInACommaAreNoRows`, which failed before.

**Cost.** At first, [rows with nothing but an id were hidden](rows-ending-in-commas-are-hidden.md).
