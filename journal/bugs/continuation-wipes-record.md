# The continuation of a rejected MARC record replaced the stored one with an empty record

**Found by** an independent test of release 0.4.0.

**How it showed.** With `--rejects`, a record lost its title and author, with exit 0.

**Cause.** Only a record that was kept could be continued. Any other continuation was a record of its own.

**Fix.** A record with data fields and no 245 is unreadable after a reject that has or may have its id, after its own
deletion, and at a file's start if none of its data fields is stored.

**Test.** `MarcRecordsTest.aContinuationWithoutItsStartEmptiesNoRecord`.

**Cost.** A sound record without a 245 is rejected too if it follows one whose id cannot be read.

**Left.** A continuation that starts a file and has stored fields, such as a 700, looks like any record without a 245,
and loads as one. `MarcRecordsTest.aContinuationThatStartsAFileIsNoRecordOfItsOwn` shows it.
