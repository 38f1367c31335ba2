# Lessons: membership, recovery and restored copies

## Copies, moves and seeds

A restored copy had its original's id, so nodes and clients told the two apart by majorities of addresses and seeds. Every such rule had an exception, and each call that skipped the test let a copy act on the original. Only the operator knows whether folders are a copy. So [each history now has its own id](../../one-id-for-each-history.md), which every connection checks.

Entries:
[cloned-node-trades-membership](../cloned-node-trades-membership.md),
[cluster-commands-fall-back-to-a-copy](../cluster-commands-fall-back-to-a-copy.md),
[cluster-commands-ignore-learned-nodes](../cluster-commands-ignore-learned-nodes.md),
[copy-keeps-a-voter-address](../copy-keeps-a-voter-address.md),
[copy-less-one-voter-follows-original](../copy-less-one-voter-follows-original.md),
[copy-stores-files-on-its-original](../copy-stores-files-on-its-original.md),
[copy-verifies-with-originals-files](../copy-verifies-with-originals-files.md),
[copy-with-default-names-joins-original](../copy-with-default-names-joins-original.md),
[drill-on-retired-seed-wrecks-original](../drill-on-retired-seed-wrecks-original.md),
[empty-node-joins-a-copy](../empty-node-joins-a-copy.md),
[load-falls-back-to-the-original](../load-falls-back-to-the-original.md),
[load-lands-in-other-cluster](../load-lands-in-other-cluster.md),
[member-of-copy-carries-it-into-original](../member-of-copy-carries-it-into-original.md),
[member-with-worker-seeds-misses-the-move](../member-with-worker-seeds-misses-the-move.md),
[minority-of-voters-vouches-for-seeds](../minority-of-voters-vouches-for-seeds.md),
[mistyped-job-id-takes-the-move-back](../mistyped-job-id-takes-the-move-back.md),
[moved-cluster-loses-confirmed-load](../moved-cluster-loses-confirmed-load.md),
[moved-folder-nodes-work-in-restored-one](../moved-folder-nodes-work-in-restored-one.md),
[moved-voters-wait-for-members-that-missed-the-move](../moved-voters-wait-for-members-that-missed-the-move.md),
[new-node-carries-drill-into-original](../new-node-carries-drill-into-original.md),
[new-node-of-moved-cluster-needs-most-seeds](../new-node-of-moved-cluster-needs-most-seeds.md),
[quick-move-refused-as-copy](../quick-move-refused-as-copy.md),
[recover-disowns-its-own-move](../recover-disowns-its-own-move.md),
[recover-leaves-workers-with-the-copy](../recover-leaves-workers-with-the-copy.md),
[recover-takes-a-copys-log](../recover-takes-a-copys-log.md),
[recovery-cuts-off-nodes-with-other-seeds](../recovery-cuts-off-nodes-with-other-seeds.md),
[restored-backup-repeats-job-ids](../restored-backup-repeats-job-ids.md),
[restored-copy-acts-on-the-original](../restored-copy-acts-on-the-original.md),
[stale-listed-node-takes-the-move-back](../stale-listed-node-takes-the-move-back.md),
[worker-misses-move-while-two-voters-are-down](../worker-misses-move-while-two-voters-are-down.md).

## Old logs and recoveries

A voter cannot tell whether its own disk is current, and a recovery often asked too few nodes. The state therefore records which generations it descends from. A search asks every node that it can reach, and trusts a leader only if that leader answers a read.

Entries:
[lone-former-voters-serve-old-state](../lone-former-voters-serve-old-state.md),
[no-healing-after-recover](../no-healing-after-recover.md),
[old-voters-overwrite-recovered-cluster](../old-voters-overwrite-recovered-cluster.md),
[read-only-voter-blocks-restart](../read-only-voter-blocks-restart.md),
[recover-asks-the-wiped-node](../recover-asks-the-wiped-node.md),
[recover-ignores-restarted-learned-nodes](../recover-ignores-restarted-learned-nodes.md),
[recover-loses-replaced-batches](../recover-loses-replaced-batches.md),
[recover-misses-checkpoints-on-new-addresses](../recover-misses-checkpoints-on-new-addresses.md),
[recover-misses-running-voters](../recover-misses-running-voters.md),
[recover-trusts-a-leader-without-voters](../recover-trusts-a-leader-without-voters.md),
[recovered-job-id-scored-by-lost-job](../recovered-job-id-scored-by-lost-job.md),
[renamed-voter-witnesses-itself](../renamed-voter-witnesses-itself.md),
[rolled-back-former-voters](../rolled-back-former-voters.md),
[second-create-reports-other-tolerance](../second-create-reports-other-tolerance.md),
[superseded-log-loses-to-own-compaction](../superseded-log-loses-to-own-compaction.md),
[swapped-addresses](../swapped-addresses.md),
[two-empty-disks-among-swapped-voters](../two-empty-disks-among-swapped-voters.md),
[voters-wait-for-workers-on-new-addresses](../voters-wait-for-workers-on-new-addresses.md).

## Raft, drains and removals

Checks that ran outside the log raced with other changes, so guards such as the count of remaining nodes now run inside the command. Faults in Ratis are mended by [a patch](../../patching-ratis.md).

Entries:
[cancelled-drain-never-ends](../cancelled-drain-never-ends.md),
[damaged-log-entry-drops-later-ones](../damaged-log-entry-drops-later-ones.md),
[drain-returns-under-open-load](../drain-returns-under-open-load.md),
[lone-leader-stalls-when-drained](../lone-leader-stalls-when-drained.md),
[removal-names-entities-as-a-job](../removal-names-entities-as-a-job.md),
[remove-of-last-holder-never-ends](../remove-of-last-holder-never-ends.md),
[removed-node-blocks-cluster-start](../removed-node-blocks-cluster-start.md),
[snapshot-deletes-entry-being-read](../snapshot-deletes-entry-being-read.md),
[status-trusts-the-leaders-list](../status-trusts-the-leaders-list.md),
[stop-says-stopped-while-nodes-run](../stop-says-stopped-while-nodes-run.md),
[two-removes-pass-the-guard](../two-removes-pass-the-guard.md).

## Slow nodes and bad links

A node can be slow or half cut off without being dead, and a call to it then waited for too long. [One failure detector](../../failure-detector.md) judges members, and calls end when their node counts as down. When a fault test fails, mend the system, or replace the test with one that is as strict.

Entries:
[call-to-leader-hangs-after-an-error](../call-to-leader-hangs-after-an-error.md),
[commit-waits-for-a-node-that-cannot-call](../commit-waits-for-a-node-that-cannot-call.md),
[fault-tests-were-eased](../fault-tests-were-eased.md),
[half-cut-episode-waits-for-idle-runners](../half-cut-episode-waits-for-idle-runners.md),
[overload-looks-like-failure](../overload-looks-like-failure.md),
[slow-leader-keeps-the-lead](../slow-leader-keeps-the-lead.md),
[slow-voters-restart-for-ever](../slow-voters-restart-for-ever.md),
[stepping-down-loses-a-reply](../stepping-down-loses-a-reply.md),
[reused-ip-cuts-off-a-node](../reused-ip-cuts-off-a-node.md),
[p521-certificates-stop-the-cluster](../p521-certificates-stop-the-cluster.md),
[background-loop-ends-for-good](../background-loop-ends-for-good.md),
[blocked-log-hangs-every-job](../blocked-log-hangs-every-job.md),
[transport-repeats-any-call](../transport-repeats-any-call.md),
[entry-waits-for-a-heartbeat](../entry-waits-for-a-heartbeat.md),
[late-log-loses-the-last-line](../late-log-loses-the-last-line.md),
[leader-ends-for-its-voters-disks](../leader-ends-for-its-voters-disks.md).
