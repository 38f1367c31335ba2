# A repeated undo or drop was overtaken by itself

**Found by** an independent test of release 0.4.0.

**How it showed.** The repeat of an undo or drop with a position got 409 in place of its first answer.

**Cause.** `UnlessOvertaken` tested the order before the change looked up its key.

**Fix.** A repeat (`KeyedCommand.repeats`) skips the test. It changes nothing, so old logs replay as before.

**Test.** `KeysTest.aRepeatedUndoOrDropIsNotOvertakenByItself`.
