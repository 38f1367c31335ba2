# A kept reject counted as replaced

**Found by** a reading of the manual, which described it.

**How it showed.** A dump of two sound records and one unreadable one reported three as replaced.

**Cause.** The dump is counted together with the stored versions of its rejects.

**Fix.** The receipt leaves those out. The limit on shrinking still counts them.

**Test.** `HeldRecordsTest.suchARejectReplacesNothing`. `StoredVersionsTest.aRecordThatADumpSpoilsKeepsItsStoredVersion` had expected the wrong number.

**Cost.** None.
