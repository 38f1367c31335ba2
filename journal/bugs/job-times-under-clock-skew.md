# A job's times were wrong under clock skew

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** A job read 0 s or 400 days.

**Cause.** The submitting node, each leader and the node that cancels or reports each stamped their own wall clock.

**Fix.** Each entry of the log has a time, from which runs get theirs (`LogClock`). While a run is unfinished, that time goes on by elapsed time, on every voter, so a new leader continues it and the election is counted.
Between runs it is the leader's own, so a wrong clock is not handed down.

**Test.** `LogClockTest`. It replaces a known issue in `RunTableTest`, which gave the command no entry.

**Cost.** Format 5, and about 14 bytes an entry.

**What cannot be fixed.** After all voters have stopped, only a wall clock knows how long they were off.

Logging each leader's durations was the first idea. It would have left out the time without a leader.
