# The repeat of a saved replacement was refused with "nothing was changed"

**Found by** an independent test of release 0.4.0.

**How it showed.** A first attempt landed while its repeat was uploading, another client added records, and the repeat got 400. Likewise a held attempt could land after a refusal.

**Cause.** The node refused from its own count, and the log knew nothing of it.

**Fix.** Every refusal at confirmation goes through the log (`RefuseBatch`). It answers with the key's receipt if there is one, and otherwise bars that request under that key, in bundles too.

**Test.** `KeysTest.aRepeatGetsTheReceiptOfAnAttemptThatLandedWhileItWasRead` and `aRefusedBatchIsNeverSavedUnderItsKey`.

**Cost.** One log entry for each refusal. The same request needs a new key afterwards; a corrected one does not.
