# Of Parquet files joined with `cat`, only the first was read

**Found by** an independent test of the readers.

**How it showed.** 1,000 of 2,000 records loaded, with exit 0, if the parts had equal row counts and ids of one width.

**Cause.** The last file's footer counts from that file's start, and so led to the first file's pages.

**Fix.** Whoever reads the last row group looks for one file's end and another's start, behind the last chunk's pages. Anything may lie between the two.

**Test.** `ParquetReaderTest.joinedFilesAreRefused`, also with an empty last part, `filesThatAreJoinedWithTextAreRefused` and `valuesThatSpellAJointAreNone`.

**Option.** Requiring the last chunk to end at the footer would need the size of all that may lie between, and old writers state none for Bloom filters.

**Cost.** One more pass over the last chunk's page headers, and over the indexes and the footer.

**Wrong guesses.** That nothing stands between the files, and then that only white space does: `tail -n +1` puts their names there.
While the search began at the last chunk's start it could allow no other gap, as sound values may spell an end and a start.
