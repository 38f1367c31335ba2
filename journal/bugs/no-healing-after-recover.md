# After a recovery, a node that kept running never counted as a holder

Three independent tests found this, also as `copies-never-count-after-recover` and `copies-never-count-after-recovery`.
After `cluster recover` from an older log, the files short of copies never fell to 0, although every node was up.

**Cause.** A node's copies count once it has vouched for them in its current start. It remembered having vouched, and the recovery
took the table back to before that entry.

**Fix.** The node remembers nothing. Each audit sends its start along with the digest of its files, and it vouches whenever the table has
another start. So a vouch exists only in the log that took it. It costs a few bytes in each audit.

**Test.** `ReplicaManagerTest.aRunningNodeVouchesAgainWhenARecoveryHasTakenItsVouchBack`.

Clearing the memory on a new generation would have worked too, but is a second copy of what the table knows.
