# A leader whose disk stalled kept its seat, and stopped the cluster

An independent test of the storage layer froze the leader's file system. No request got an answer for 140 s, and the status showed no problem.

**Cause.** A Ratis leader commits nothing past its own flush, but goes on sending heartbeats, so no follower stood for election.

**Fix.** A leader steps down while its [disk monitor](dead-disk-is-never-healed.md) reports a fault. That needs no write, as the term stays.
It cannot win the next election without storing its vote, and the new leader moves its seat. That needed a rule of its own,
as a voter that answers calls used to keep its seat even while it counted as down.

At first that was all. But a node whose Raft log still works, as when only `store/` is on the bad disk, then won every election, since its
timer starts first. So one that leads again hands over to a voter that has caught up.

Stopping its Raft server was rejected: that waits for the disk, and gives up the vote for good even if all disks stall together.

**Test.** `FailingDiskIT`, which fails only the monitor's write, as freezing a disk needs root.

**Cost.** The cluster still waits about 30 s: 20 s for the monitor, and an election time-out.
