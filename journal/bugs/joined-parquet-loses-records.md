# Of Parquet files joined with `cat`, only the first was read

**Found by** an independent test of the readers.

**How it showed.** 1,000 of 2,000 records loaded, with exit 0, if the parts had equal row counts and ids of one width.

**Cause.** The last file's footer counts from that file's start, and so led to the first file's pages.

**Fix.** Whoever reads the last row group looks for one file's end and another's start, from the last chunk on.

**Test.** `ParquetReaderTest.joinedFilesAreRefused`, also with an empty last part.

**Option.** Requiring the last chunk to end at the footer would need the size of all that may lie between, and old writers state none for Bloom filters.

**Cost.** One more pass over the last column chunk of a file.

**Wrong guess.** That nothing stands between the files. A second test joined them with a line end, so white space is now passed over
(`filesThatAreJoinedWithALineEndAreRefused`). Other text between them still hides the joint (`filesThatAreJoinedWithTextAreRefused`, a known issue).
Allowing any gap was not tried: a sound value `PAR1` spells an end in its page, and could spell a start in the column's index.
