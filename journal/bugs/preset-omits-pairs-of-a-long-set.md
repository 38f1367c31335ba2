# The preset left out pairs of a long set (partly open)

**Found by** a tester.

**How it showed.** A record had 9,000 ISBNs, and no pair with the book that had its last.

**Cause.** [`oversized: truncate`](one-marc-record-fails-the-presets-job.md) read 100,000 bytes of any loaded field.

**Fix.** A list whose values become keys one by one is read whole, unless a join or a measure other than equality reads it. In the preset these are the OCLC numbers, ISBNs, ISSNs, barcodes and LCCNs. They are compared whole too. The revision `truncate` keeps later jobs from building on a cut result.

**Test.** `TruncatedRecordsTest.thePresetReadsAListOfIdentifiersWhole` and `theLastOfALongListIsAKey`.

**Cost.** Only a field of over 100,000 bytes is read differently.

**Still open.** Titles and names beyond 100,000 bytes give no keys, and the warning names no record. Reading them whole would bring back the full heap, and compare two long lists value by value.
Keys from the whole field beside comparisons of the cut one were weighed, and not built. `Preparer.comparedAs` lets a job rely on a key's field and a compared one having the same values. `aListThatIsMeasuredGivesAllItsKeys` is a known issue.
