# A repeated MARC load got another answer

**Found by** an independent test of repeated requests.

**How it showed.** A refused continuation was saved under the same key after an `undo`. A repeat also listed a saved record as rejected.

**Cause.** The reader asks the stored records whether an untitled record continues one. Only the confirmation logged its refusals, and a repeat asked again.

**Fix.** A load that such an answer may have refused is read to its end, and the refusal is logged. The receipt keeps the answers, one bit each, for repeats.

**Test.** `ContinuationsTest.itsRefusalStaysUnderItsKey` and `aRepeatListsTheFirstRejectsWhateverIsStoredByThen`.

**Cost.** Receipts and staged batches may store those bits. Such a refusal comes only after the whole upload.
