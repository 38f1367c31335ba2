# The library's records outlived a program that was stopped

**Found by** an independent test of release 0.4.0.

**How it showed.** After SIGTERM, the temporary folder stayed with all records, and nothing ever removed it.

**Cause.** Only `dedupe` had a shutdown hook.

**Fix.** `TemporaryFolder` has its files deleted after the program's own hooks, and holds a lock. A new one deletes its user's folders beside it that nobody holds. It skips those of its own process, as closing a second channel would release a POSIX lock.

**Test.** `EngineTest.aProgramThatIsStoppedLeavesNoRecords`.

Telling dead owners by their process id alone was ruled out, as containers share folders but not ids.
An independent test broke the first version twice: its hook deleted results that the program's own hook still read, and it skipped folders with its own process id, which in a container are those of every earlier run.
The second version looked for new files only every 10 ms, and so once missed those that a hook had just written. Loads and runs now note theirs as they end.
