# Stalled uploads of `match` blocked all exports of a node

**Found by** an independent test of the heap.

**How it showed.** Two callers sent half a body, and the node served no export until they hung up.

**Cause.** The route took an export's share and then read its body where no stall was seen.

**Fix.** The body is copied to disk before any share is taken, and parsed within the share. `ApiHandler` wraps every body once, so that each read is watched.

**Test.** `StalledCallersTest.aBodyIsCopiedWithoutAShare` and `SharedNodeIT`.

**Cost.** Up to 16 bodies of 128 MiB may lie in a node's temporary folder.
