# DOS's end mark became part of the last value

**Found by** an independent test of input files.

**How it showed.** A dump that ended in `2` and Ctrl-Z removed record 2, and added another.

**Cause.** The mark counted as the file's proper end, and was also given to the parser.

**Fix.** A last Ctrl-Z is left out.

**Test.** `TableReaderTest.theEndMarkOfDosIsNoData`.

**Cost.** None.
