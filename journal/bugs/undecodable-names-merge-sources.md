# Two names that were not UTF-8 became one source

**Found by** an independent test of the clients.

**How it showed.** Two libraries were loaded under Cyrillic names in Windows-1251. The second `--replace` ended the first one's records, with exit 0.

**Cause.** The JVM gives U+FFFD for each byte of an argument or path that is not UTF-8, so the names were equal. Two names for `--out` could become one file in the same way.

**Fix.** A load refuses a source with that character, and an output refuses such a name. The node checks it, so the other sources of a command still load. `delete` and `undo` still take the name, to empty a source that was saved so.

**Test.** `BundleTest.aNameThatWasNotUtf8LoadsNothing` and `AtomicOutputTest.aNameThatWasNotUtf8IsRefused`, which failed before.

Refusing every such argument was the first idea. One misnamed file in `feeds/*` would then have stopped the whole night.
