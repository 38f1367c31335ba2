# The continuation of a rejected MARC record replaced the stored one with an empty record

**Found by** an independent test of release 0.4.0.

**How it showed.** With `--rejects`, a record lost its title and author, with exit 0.

**Cause.** Only a record that was kept could be continued. Any other continuation was a record of its own.

**Fix.** A record with data fields and no 245 is unreadable after a reject that has or may have its id, after its own
deletion, and at a file's start if none of its data fields is stored.

**Test.** `MarcRecordsTest.aContinuationWithoutItsStartEmptiesNoRecord`.

**Cost.** A sound record without a 245 is rejected too if it follows one whose id cannot be read.

## A continuation that starts a file

One with stored fields, such as a 700, still replaced its record, while a first record with only a 001 and a 500 was refused.
Whether a field is stored was the wrong question.

**Fix.** A first record without a 245 is unreadable if it has the id that ended the batch's previous file. For parts that
are loaded apart, its shape decides. A continuation is the end of a record: it has a field from 505 on, and nothing that
describes the item.

**Test.** `MarcRecordsTest.aContinuationThatStartsAFileIsNoRecordOfItsOwn` and `aSparseRecordMayStartAFile`, and
`LoadSinkTest.aRecordThatGoesOnInTheNextFileIsNotReplaced`.

**Cost.** A record of its own with that shape cannot start a file. `ReaderState` has one more member.

**Not done.** Joining across files would need the whole record to travel with the next file's first piece, which another node may read.

**Left.** A continuation of only notes 500 to 504 that is loaded apart has the bytes of a sparse record, which `aSparseRecordMayStartAFile` wants loaded:
refusing those was a regression. The stored record cannot tell either, since a sparse one may replace it on purpose.
`aContinuationOfNotesThatIsLoadedApartIsNoRecord` is the known issue.
