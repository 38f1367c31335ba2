# Lessons: what a recovery may delete, and who a node is

## Deleting

A rule of the form "anything but these ends the protection" breaks with each new request. Name what ends it. That a table lacks a file says nothing once the table has gone back in time.

Entries:
[read-ends-the-way-back-from-a-recovery](../read-ends-the-way-back-from-a-recovery.md),
[recovery-deletes-files-of-the-lost-history](../recovery-deletes-files-of-the-lost-history.md),
[checkpoints-ignore-zones](../checkpoints-ignore-zones.md),
[full-disks-free-files-without-a-checkpoint](../full-disks-free-files-without-a-checkpoint.md),
[zeroed-end-of-a-lone-log](../zeroed-end-of-a-lone-log.md).

## Identity

A missing option, the first answer and a pause are not the operator's word. Where two meanings are possible, the node waits or exits, and names both.

Entries:
[drill-without-a-restore-drops-the-original](../drill-without-a-restore-drops-the-original.md),
[compute-node-becomes-storage](../compute-node-becomes-storage.md),
[replaced-node-ousts-its-successor](../replaced-node-ousts-its-successor.md),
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
[dead-nodes-shown-as-up](../dead-nodes-shown-as-up.md).
