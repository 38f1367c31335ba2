# A preview's size of the result can be off twofold (no bug)

**Found by** a reading of the documents of release 0.4.0.

**How it shows.** For one block of 20,000 equal records, the preview says 1.5 times what the job stores. [The estimate's journal](../result-size-estimate.md) has more cases.

**No bug.** The documents promise a preview's pairs and blocks, which are exact, and call its size an estimate. Nothing is decided by that figure.
It is the size of all pairs' compressed outcomes. Records outside a sample can change it at will, so only scoring all pairs gives it, and that is the job.

**Test.** `ResultSizeTest.aPreviewIsWithinAFactorOfTwoOfTheResult`. A test that expected to fail at a tenth was removed, as nothing promises that.
