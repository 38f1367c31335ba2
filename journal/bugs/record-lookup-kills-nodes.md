# A look-up of many ids, within the request limit, ended its node

**Found by** two independent tests, of security and of limits.

**How it showed.** One read-only request for the pairs of 295,000 ids kept a `512m` node in full collections until it ended. Three such requests cost the cluster its leader.

**Cause.** All records were fetched and prepared at once, with all their fields. Any number of requests did so together, and none noticed that its caller had gone.

**Fix.** There are two parts.
- A request that reads records or results, or has a long body, first takes a share from `RequestMemory`, which is built on the tasks' `TaskMemory`. `RunningRequest` interrupts a read whose caller has gone, and a look-up that sees the heap fill up.
- The work fits a share. `RecordLookup.visit` reads only the wanted fields, about one segment at a time. Ids are looked up 4,096 at a time, and a pair that an earlier group gave is left out.

**Test.** `LargeReadsIT.thePairsOfAsManyRecordsAsARequestCanName`, `RunningRequestTest` and `LookupTest.aLookupGoesOnWhereAFullAnswerEnded`.

**Cost.** A `512m` node serves three look-ups at once, and others wait. A result file is scanned once for each group that has records in it. A client that closes its sending side counts as gone.

A share is a count, not a meter: the JVM cannot charge bytes to a request. So each step must be bounded by its own design, and the watch on the heap is only a net.
