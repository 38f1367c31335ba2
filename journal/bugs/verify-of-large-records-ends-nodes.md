# `verify` ran its node out of memory on long records

**Found by** three independent tests of large input.

**How it showed.** With 200 KB of text in each record, `verify` of a sound result always failed, and often ended a `512m` node. The job did not even use that text.

**Cause.** It fetched the 2,000 records of its sample at once, with all fields. So did `explain` for a component, and `preview` for its keys.

**Fix.** They read only the job's fields. `verify` and `explain` go through a `RecordWindow` of 12 MiB, and `preview` keeps only the keys that it spells. A holder that runs out in work on a file fails that work, and carries on. [Shares of the heap](record-lookup-kills-nodes.md) limit how many run at once.

**Test.** `LookupTest.longRecordsAreFetchedAFewAtATime`.

**Cost.** `verify` takes its turn among a node's exports. A segment of long records may be decoded several times.
