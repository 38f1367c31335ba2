# `undo` took back two replacements that differed only in their Hive folders

**Found by** an independent test of the fixes to the core.

**How it showed.** The same file under `branch=north/` and then `branch=south/` counted as one dump loaded twice, so `undo` went back past both.

**Cause.** The checksum that tells a repeated dump left out names, although folders give fields.

**Fix.** The fields that folders give are part of that checksum. Other parts of a path still are not, so a dump may be loaded again from another day's folder.

**Test.** `FingerprintTest`.

**Cost.** The repeat of such a load across the upgrade is refused as another request.
