# `load` exited 2 after its save if the earlier list of rejects was read-only

**Found by** an independent test of the clients.

**How it showed.** The batch was saved, the list was lost, and the exit code said that nothing had changed.

**Cause.** The new file got the old one's mode before it was written.

**Fix.** Its owner can write it until it is published. Any fault after the save exits 1.

**Test.** `AtomicOutputTest.whatReplacesAReadOnlyFileCanBeWrittenFirst`.
