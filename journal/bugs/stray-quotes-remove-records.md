# A dump removed the records of rows between stray quotes

**Found by** a reading of the journal.

**How it showed.** `1,"Ahoy,said,1990` and `3,On 7",1980` loaded as one record, and `--replace` removed record 3.

**Cause.** The bytes are also one sound record, so the reader reported nothing.

**Fix.** The holding has the missing fact. The reader passes on the id that each line inside quotes would have, and a dump that lacks such a live id is refused. `--format quoted-csv` says that the quotes are sound.

**Test.** `HoledDumpsTest.strayQuotesRemoveNoRowThatTheyEnclose`.

**Cost.** A line such as `12, High Street` refuses the dump that withdraws record 12. Beyond a million such ids, a dump needs `--format quoted-csv` to remove any record.

**What I rejected.** Counting each value of several lines as a flaw would block every source that gains an address a night. A first load [still joins such rows](inputs-that-cannot-be-told-apart.md).
