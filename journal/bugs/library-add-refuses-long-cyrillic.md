# The library refused 1.6 MB of Cyrillic as over 4 MiB

**Found by** an independent test of the clients.

**How it showed.** `Engine.add` threw for a record that a file could hold.

**Cause.** To show the reader half a surrogate pair, every character beyond ASCII was written as an escape of six bytes, and those were counted. No release had this.

**Fix.** Only half pairs are escaped.

**Test.** `EngineTest.aLongTextInAnotherScriptHasTheLimitOfAFile`, which failed before.
