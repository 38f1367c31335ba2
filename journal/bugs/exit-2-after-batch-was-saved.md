# `load` exited 2 after its own first attempt was saved

**Found by** an independent test of release 0.4.0.

**How it showed.** The connection broke before the receipt, and the file was moved or grew before the repeat. Exit 2 says that nothing changed, but all records were live.

**Cause.** A fault of the second attempt was reported as if there had been no first.

**Fix.** Once `UploadBody` has gone out whole, any later fault of its files is "not now", with the words that the batch was saved whole or not at all. A failure to write `--rejects` after the save exits 1 and says that the records are saved.

**Test.** `UploadBodyTest.onceItWasSentWholeNoFaultSaysThatNothingChanged`. The path of `--rejects` has no test.
