# A zeroed or garbled sector in a dump removed live records

**Found by** an independent test of dumps.

**How it showed.** 512 zeros, or 512 bytes of 0xFF, reached from one title of a CSV dump into a later one. The load removed 22 records and exited 0.

**Cause.** The hole left one row of the right width. Zeros counted only from 4,096 on, and a reject with an id was taken to stand for that id alone.
The same held in all eight formats: for lossy originals, for repaired binary records, and for zeros between binary records, which passed for padding.

**Fix.** All that a reader notices is a `Flaw` with a hash, and every reject is one. The rule for rejects without an id now covers them all: a flaw that the last dump lacked lets a dump remove nothing.
What a writer may do to every record is a *habit*, and is hashed by its kind. Otherwise each new record of such a writer would block its source.

**Test.** `HoledDumpsTest` overwrites every length with both bytes. Before the fix it lost records in each format.

**Cost.** A dump with a new reject and a withdrawal is refused until one of them is mended or deleted. Repaired binary records are parsed in every dump, and text MARC passes one more scan.
Among the real MARC files at hand with over 20 records, two had flaws: one record of 139, and a file that was collected for its errors.

**What failed.** I weighed counting only runs of undecodable bytes, to spare a lone Latin-1 letter. But three random bytes can cover a line end, an id and a comma, with only one of them undecodable.
Giving flawed records no digest stored them again each night, which `ReloadTest` caught. They get the mark of lossy records instead.

A hole that is filled with ordinary text, or closed up, shows only in binary MARC. Elsewhere it equals [a cut dump](inputs-that-cannot-be-told-apart.md).

Parquet came last, as I had assumed checksums. pyarrow writes none by default, and up to 42 of 150 holes changed ids unseen; with checksums none did. A hole decodes to one id over and over, so such a run is now a flaw. A hole of a few bytes still shows nothing, which is a known issue in `DamageTest`.
