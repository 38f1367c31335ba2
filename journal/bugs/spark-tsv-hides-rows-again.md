# With `--format spark-csv` and tabs, stray quotes hid rows again

**Found by** an independent test of the readers' fixes.

**How it showed.** Three rows loaded as one record.

**Cause.** The fix for [stray quotes in CSV](stray-quotes-join-csv-rows.md) chose by format where the delimiter had decided, and left Spark's out.

**Fix.** Spark's tables with tabs or `|` are judged again. Its commas stay trusted: who names the format vouches for the writer, and
no other format could read a sound file with backslashes that was refused.

**Test.** `TableReaderTest.strayQuotesHideNoRowOfSparksTsv`.
