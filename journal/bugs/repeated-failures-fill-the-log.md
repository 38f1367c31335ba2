# Background work logged the same failure without end

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** On full disks the leader logged "garbage is kept for now" every 2 s. It also logged an error twice a second for a node of 0.4.0 that an upgrade had missed.

**Cause.** Each attempt was logged. The old node's `store.sameCopies` could not be decoded.

**Fix.** A repeated step logs the same message once in five minutes. The call is now `store.holdsSame`, so the old one is refused unread.

**Test.** `RetryTest.aRepeatedStepLogsTheSameFailureOnce`, which fails without it. The new name was tried against a real node of 0.4.0.
