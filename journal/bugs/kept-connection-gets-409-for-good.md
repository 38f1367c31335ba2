# After a 404, a kept connection got 409 for every load

**Found by** an independent test of the fixes to the order of changes.

**How it showed.** A client looked for a dropped data set, and could then not load it anew without a position.

**Cause.** [The fix for pipelining](pipelined-change-lands-late.md) renewed a connection's position only at good answers.

**Fix.** Refusals renew it too.

**Test.** `PlainChangesIT.aRefusalOnAKeptConnectionCountsAsAnAnswer`.
