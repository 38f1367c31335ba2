# An empty answer to a multipart upload counted as a stored object

**Found by** an independent test of the connectors.

**How it showed.** The store answered 200 without a body and stored nothing. `dedupe` exited 0 without `entities.csv`.

**Cause.** The SDK reads an empty body as a result without fields.

**Fix.** `BucketStore.write`, which every write passes, needs an ETag, and then a HEAD that shows the object. If that has another ETag, the object is read back and compared.

**Test.** `BucketWritesTest.aCompletionThatStoresNothingIsWorthAnotherTry` and `aConfirmedWriteThatIsLostFails`.

**Wrong guess.** The first fix demanded equal ETags. The finder's control, whose store answers a completion with one tag and shows another, then exited 3.

**Not taken.** The size alone would let last night's object pass for tonight's.

**Cost.** One more request for each object.
