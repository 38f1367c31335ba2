# An earlier release's result with long ids gave no entities on small nodes

**Found by** an independent test of [the fix for older results' entities](older-results-entities.md), which caused it.

**How it showed.** With entity rules, 150,000 ids of 1,007 bytes in a result of 0.4.0 ran `384m` nodes out of memory.

**Cause.** The tasks that send stored pairs held every id of their result files. Their shares are cut by file size, and padded ids pack a hundredfold.

**Fix.** These stages only need to tell ids apart, so an id of over 32 bytes is held and sent as its 128-bit hash. That holds for large components of today's results too.

**Tests.** `EntityRulesTest.aLongIdIsLocatedByAShortStandIn`. A fifth of the ids in that class's random cases are now long.

**Cost.** One more hash of each long id.
