# The disk share refused the repeat of a saved load

**Found by** an independent test of the fixes to the shares.

**How it showed.** A library saved a load of 200 KB, and then came over its share. Under the same key it got 503 instead of its receipt.

**Cause.** The share broke off every long body, also one that is read only to compare it with the first.

**Fix.** A load whose key has a receipt is not bounded.

**Test.** `DiskShareTest.theRepeatOfASavedLoadDoesNot`.

**Cost.** One more query of the leader for each library's load.
