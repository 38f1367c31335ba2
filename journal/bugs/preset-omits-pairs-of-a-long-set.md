# The preset left out pairs of a long set

**Found by** a tester.

**How it showed.** A record had 9,000 ISBNs, and no pair with the book that had its last.

**Cause.** [`oversized: truncate`](one-marc-record-fails-the-presets-job.md) read 100,000 bytes of any loaded field.

**Fix.** A list whose values become keys one by one is read whole, unless a join or a measure other than equality reads it. In the preset these are the OCLC numbers, ISBNs, ISSNs, barcodes and LCCNs. They are compared whole too. The revision `truncate` keeps later jobs from building on a cut result.

**Test.** `TruncatedRecordsTest.thePresetReadsAListOfIdentifiersWhole` and `theLastOfALongListIsAKey`.

**Cost.** Only a field of over 100,000 bytes is read differently.

## Titles and names

They gave no keys beyond 100,000 bytes either. Reading them whole would bring back the full heap, and compare two long lists value by value.

**Fix.** `LateKeys` derives the keys of each further 100,000 bytes of such a list in turn. Comparisons still read the first 100,000.
A key's field and a compared one can therefore differ, so `KeyPrefixes` and `SettledLists` check that the compared field has the key's value.

**Test.** `TruncatedRecordsTest.aListThatIsMeasuredGivesAllItsKeys` and `lateKeysLeaveTheComparedValuesAsTheyAre`.

**Cost.** A record's first key is compared with its fields once. The limits on joined values and on a rule's keys stay, and the warning still names no record.
