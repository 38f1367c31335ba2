# Former voters with rolled-back disks could take the cluster over

**Found by** reading the code, in an independent test of release 0.4.0.

**How it showed.** In a test, a node got back the log from the time when it voted, and started before it heard the leader. The present voter followed it, and lost a confirmed entry.

**Cause.** The old logs name only each other, so they look safe. They are of the same generation as the true log, and may be of the same term.

**Fix.** An ancestry also holds an index that is known to be committed. The leader raises it before each change of voters and hands it to the recruit, and the other nodes get it when they trade hints. A generation that left the log before that index is no successor. When two such rivals meet, the one that left the log first stops, and asks to be emptied. It keeps its log, as no operator has forced anything.

**Test.** `HistoryIT.formerVoterWithARolledBackDiskTakesNobodyWithItAndStops`, `KnownAncestryTest`. Those that meet nobody have [their own entry](lone-former-voters-serve-old-state.md).

**Cost.** Each node writes a small file after a change of voters.

Naming only the parent generation was not enough, as both sides have the same one. If a majority of the *present* voters is rolled back within a generation, the other nodes may know no later index, and that stays outside the promise.
