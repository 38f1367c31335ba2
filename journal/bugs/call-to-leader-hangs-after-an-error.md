# A call to the leader never ended if its thread died of an error

**Found by** reading the code, in an independent test of release 0.4.0.

**How it showed.** Only in a unit test: the caller waited until the leader changed.

**Cause.** `LeaderClient` calls on a thread of its own, and passed on only a `RuntimeException`.

**Fix.** An `Error` fails the call too, and is then thrown on.

**Test.** `LeaderClientTest`.

**Cost.** None.
