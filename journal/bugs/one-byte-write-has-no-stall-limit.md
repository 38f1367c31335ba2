# A write of one byte to a JSON answer had no limit on a stall

**Found by** a reread of [the fix that made each write a transfer](steady-request-is-cut-off.md). It was not seen on a node, and no caller of that method is known.

**Cause.** `RunningRequest.inTransfers` did not override `write(int)`, so a caller who stood still during such a write would have kept its share of the heap.

**Fix.** That write is a transfer too.

**Test.** `RequestSharesTest.aWriteOfOneByteIsATransferToo`.
