# Rolled-back voters went on beside members that knew better

**Found by** a developer, while trying to close the [case without any witness](lone-former-voters-serve-old-state.md).

**How it showed.** The voters' disks were put back to a snapshot that was taken while they ran. They restarted from it without a word, although nodes that had lived through the later loads answered. Those loads were gone.

**Cause.** A member's ancestry rose only at a restart or a change of voters. So a rollback was noticed only if it went back past one of those.

**Fix.** Each heartbeat's answer has the index of the latest change. A member raises its ancestry to it, and stores it with the disk's probe (`KnownAncestry`). The existing rules then make the voters wait for `cluster recover`, which draws a new id and keeps the later files.

**Test.** `HistoryIT.rolledBackVoterWaitsIfAMemberHasSeenALaterChange`, `KnownAncestryTest`.

**Cost.** The file `seen` in format 7, and one more small synced write every 2 s while the cluster changes. A node that misses a forced recovery needs `--discard` whenever it has heard of any change that the recovery lacks.

A change of the last few seconds before a member's death may be unknown to it.

An independent test found that this fix let a late compute node stop voters that had gone on, at a dry run of `cluster recover`. A search now disowns a log only for a rival that has a log, and never under a leader (`HistoryIT.aLateWitnessWithoutALogStopsNoVoter`).
