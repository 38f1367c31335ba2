# A continued record lost an id that is not its 001

**Found by** an independent test of MARC files.

**How it showed.** A record with 2,000 items was exported in two parts, and only the second had its `999$c`. Loading the export stored a record without a title, with 509 items.

**Cause.** Each part was asked for its id alone.

**Fix.** Parts with one 001 are joined, whichever has the id. The reject of a first part without one is held back until the next record shows whether it is continued. Without a 001, the first part must be nearly full.

**Test.** `WholeOriginalsTest.anyPartOfAContinuedRecordMayHaveItsId`.

**Cost.** None.

**What I rejected.** The writer could repeat the id's field, but it does not know that field, and other systems' exports would stay unreadable.
