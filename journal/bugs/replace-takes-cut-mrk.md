# `--replace` took a `.mrk` dump that broke off

**Found by** an independent test of release 0.4.0.

**How it showed.** With `--rejects`, a dump cut inside a leader exited 0 and removed 80 records.

**Cause.** `MarcTextReader` never reported that its file ended inside a record.

**Fix.** The file looks cut if its last record is unreadable and no blank line follows, or if its last line has no line
end. A last record with an open line and no 245 is unreadable, since `=001  92` may be the start of `920`.

**Test.** `MarcRecordsTest.mnemonicTextThatIsCutLooksSoAndInventsNoRecord`, which cuts at every byte.

**A cut at a line end** leaves a readable record. MarcEdit ends each record with a blank line, but not every writer does. So
without one, the file looks cut if its last record has no 245, or is a field shorter than its leader says while the record before it
has exactly its stated length. `mnemonicTextThatIsCutAtALineEndLooksSoByItsLeader` shows it. With leaders that state no true
lengths, a cut after the 245 is the same bytes as a shorter record, and [may remove only 10](cut-dumps-that-still-replace.md).

**Cost.** `--replace` refuses a whole `.mrk` file that lacks its last line end, or the blank line after a last record that was shortened by hand.
