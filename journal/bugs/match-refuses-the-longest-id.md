# `match` refused an id that `load` takes

**Found by** an independent test of the clients.

**How it showed.** Without a source, an id of 1,024 bytes was over the limit.

**Cause.** MARC readers insisted on a source, so `match` read all files under a made-up one, whose name counted.

**Fix.** Its sink says that it needs no source. MARC ids get their prefix after they are read.

**Test.** `NewRecordsTest.anIdMayBeAsLongAsInALoad`.
