# Lessons: what a recovery may delete, and who a node is

## Deleting

A rule of the form "anything but these ends the protection" breaks with each new request. Name what ends it. That a table lacks a file says nothing once the table has gone back in time.

Entries:
[read-ends-the-way-back-from-a-recovery](../read-ends-the-way-back-from-a-recovery.md),
[choosing-another-log-is-refused](../choosing-another-log-is-refused.md),
[recover-returns-to-the-abandoned-history](../recover-returns-to-the-abandoned-history.md),
[recovery-deletes-files-of-the-lost-history](../recovery-deletes-files-of-the-lost-history.md),
[recover-forces-unasked](../recover-forces-unasked.md),
[checkpoints-ignore-zones](../checkpoints-ignore-zones.md),
[dropped-data-returns-without-its-files](../dropped-data-returns-without-its-files.md),
[full-disks-free-files-without-a-checkpoint](../full-disks-free-files-without-a-checkpoint.md),
[zeroed-end-of-a-lone-log](../zeroed-end-of-a-lone-log.md),
[rolled-back-voters-go-on-beside-informed-members](../rolled-back-voters-go-on-beside-informed-members.md).

## Identity

A missing option, the first answer and a pause are not the operator's word. Where two meanings are possible, the node waits or exits, and names both.

Entries:
[drill-without-a-restore-drops-the-original](../drill-without-a-restore-drops-the-original.md),
[reused-restore-id-unguards-a-copy](../reused-restore-id-unguards-a-copy.md),
[compute-node-becomes-storage](../compute-node-becomes-storage.md),
[compute-node-hides-a-lost-zone](../compute-node-hides-a-lost-zone.md),
[replaced-node-ousts-its-successor](../replaced-node-ousts-its-successor.md),
[replaced-compute-node-takes-its-name-back](../replaced-compute-node-takes-its-name-back.md),
[left-folders-hide-moved-voters](../left-folders-hide-moved-voters.md),
[moved-node-forgets-its-drain](../moved-node-forgets-its-drain.md),
[first-seed-decides-an-empty-nodes-cluster](../first-seed-decides-an-empty-nodes-cluster.md).

## Stopping, going back and reporting

A time-out that ends the process hides its cause. What a lost history may have forbidden stays forbidden until the operator has looked.

Entries:
[slow-raft-stop-ends-the-node](../slow-raft-stop-ends-the-node.md),
[raft-port-checks-no-cluster](../raft-port-checks-no-cluster.md),
[going-back-revives-a-revoked-credential](../going-back-revives-a-revoked-credential.md),
[restore-drops-the-clusters-own-credentials](../restore-drops-the-clusters-own-credentials.md),
[restore-upgrades-a-cold-backup](../restore-upgrades-a-cold-backup.md),
[uneven-zones-count-as-healed](../uneven-zones-count-as-healed.md),
[dead-nodes-shown-as-up](../dead-nodes-shown-as-up.md),
[repaired-disk-keeps-a-node-down](../repaired-disk-keeps-a-node-down.md).

## Large metadata, and the operator's tools

A log entry runs on every voter and in every replay, so it must not build a large answer. A limit holds only if it was tried with data that does not compress.

Entries:
[backup-of-large-metadata-ends-the-voters](../backup-of-large-metadata-ends-the-voters.md),
[restart-with-large-metadata-ends-nodes](../restart-with-large-metadata-ends-nodes.md),
[backup-of-full-metadata-cannot-be-restored](../backup-of-full-metadata-cannot-be-restored.md),
[failed-backup-fills-its-place](../failed-backup-fills-its-place.md),
[restore-skips-resting-compute-nodes](../restore-skips-resting-compute-nodes.md),
[library-folder-lists-only-removed-nodes](../library-folder-lists-only-removed-nodes.md),
[pause-cancels-a-compute-nodes-drain](../pause-cancels-a-compute-nodes-drain.md),
[connection-file-in-a-local-folder-is-ignored](../connection-file-in-a-local-folder-is-ignored.md),
[restore-that-did-not-fit-keeps-the-disks-full](../restore-that-did-not-fit-keeps-the-disks-full.md),
[fast-clock-repeats-ids](../fast-clock-repeats-ids.md),
[forced-recovery-misses-late-voters](../forced-recovery-misses-late-voters.md),
[node-starts-with-a-damaged-identity](../node-starts-with-a-damaged-identity.md),
[recovery-misses-a-node-on-a-new-address](../recovery-misses-a-node-on-a-new-address.md),
[recovery-passes-over-a-running-node](../recovery-passes-over-a-running-node.md),
[two-old-disks-lose-a-confirmed-load](../two-old-disks-lose-a-confirmed-load.md),
[recover-fails-in-the-charts-pod](../recover-fails-in-the-charts-pod.md),
[forced-recovery-refused-at-an-old-address](../forced-recovery-refused-at-an-old-address.md),
[unreadable-best-log-stops-the-restart](../unreadable-best-log-stops-the-restart.md),
[older-original-blocks-a-copys-recovery](../older-original-blocks-a-copys-recovery.md),
[compaction-deletes-what-a-lost-history-lists](../compaction-deletes-what-a-lost-history-lists.md),
[old-folders-copy-acts-on-its-original](../old-folders-copy-acts-on-its-original.md),
[restarts-share-a-ballot](../restarts-share-a-ballot.md),
[restart-without-a-zone-adds-one](../restart-without-a-zone-adds-one.md),
[dropped-publications-stay-after-a-recovery](../dropped-publications-stay-after-a-recovery.md).
