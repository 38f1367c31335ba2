# A source of a bundle with a long key could not be sent alone

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** The source's key is the bundle's with `.N`, which passed 128 characters and was refused.

**Cause.** One rule served both.

**Fix.** A key may have that suffix beyond its 128 characters.

**Test.** `PlainChangesIT.aSourceOfABundleCanBeSentAloneUnderTheLongestKey`.
