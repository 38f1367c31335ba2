# `--replace` took a `.mrk` dump that broke off

**Found by** an independent test of release 0.4.0.

**How it showed.** With `--rejects`, a dump cut inside a leader exited 0 and removed 80 records.

**Cause.** `MarcTextReader` never reported that its file ended inside a record.

**Fix.** The file looks cut if its last record is unreadable and no blank line follows, or if its last line has no line
end. A last record with an open line and no 245 is unreadable, since `=001  92` may be the start of `920`.

**Test.** `MarcRecordsTest.mnemonicTextThatIsCutLooksSoAndInventsNoRecord`, which cuts at every byte.

**Cost.** `--replace` refuses a whole `.mrk` file that lacks its last line end. A cut exactly after a line of a readable
record still looks whole.
