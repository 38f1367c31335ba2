# A checkpoint that could never be read was never replaced

**Found by** a review of the code.

**How it showed.** The node refused every later checkpoint.

**Cause.** A failed read proves nothing, so it must not let an older checkpoint replace a newer. That had no end.

**Fix.** After a failed read, the node tries again every 10 s while its disk works. After six more failures in a row, the next checkpoint replaces the file.

**Test.** `CheckpointsTest.oneThatCanNeverBeReadIsReplaced`.

**Cost.** None in plain use.
