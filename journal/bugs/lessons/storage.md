# Lessons: disks and stored files

## Full disks

The way out of a full disk needed space itself: for an election, a checkpoint, or the format's marker. Each such step now has [reserved space](../../full-disks.md) or can go on without it. A lack of inodes or quota counts as a full disk.

Entries:
[disk-stall-counts-other-waits](../disk-stall-counts-other-waits.md),
[full-disks-fail-runs-one-by-one](../full-disks-fail-runs-one-by-one.md),
[dropped-job-frees-nothing-on-full-disks](../dropped-job-frees-nothing-on-full-disks.md),
[failed-snapshot-closes-the-raft-server](../failed-snapshot-closes-the-raft-server.md),
[drops-free-nothing-after-compaction](../drops-free-nothing-after-compaction.md),
[election-on-a-disk-kept-full](../election-on-a-disk-kept-full.md),
[full-disks-free-files-without-a-checkpoint](../full-disks-free-files-without-a-checkpoint.md),
[no-election-after-full-disks-are-freed](../no-election-after-full-disks-are-freed.md),
[no-inodes-job-waits-and-no-election](../no-inodes-job-waits-and-no-election.md),
[restarted-voter-stays-out-on-ext4-filled-by-root](../restarted-voter-stays-out-on-ext4-filled-by-root.md),
[upgrade-on-full-disks-does-not-start](../upgrade-on-full-disks-does-not-start.md).

## Copies and checkpoints

Copies counted while their disk was dead, unmounted or stalled, and a check read the page cache and not the disk. Each node now tests its disk with synced writes. A disk that fails that test puts its copies out of reach, which is not the same as lost.

Entries:
[backup-frees-files-before-a-checkpoint](../backup-frees-files-before-a-checkpoint.md),
[checkpoint-readable-by-other-users](../checkpoint-readable-by-other-users.md),
[checkpoint-stays-on-removed-node](../checkpoint-stays-on-removed-node.md),
[commit-leaves-input-short](../commit-leaves-input-short.md),
[commit-rests-on-old-confirmations](../commit-rests-on-old-confirmations.md),
[bundle-is-confirmed-on-a-dead-holder](../bundle-is-confirmed-on-a-dead-holder.md),
[dead-disk-is-never-healed](../dead-disk-is-never-healed.md),
[failed-reads-count-as-lost-files](../failed-reads-count-as-lost-files.md),
[job-inherits-a-damaged-file](../job-inherits-a-damaged-file.md),
[remove-leaves-files-in-one-zone](../remove-leaves-files-in-one-zone.md),
[files-stay-in-two-zones](../files-stay-in-two-zones.md),
[leader-with-stalled-disk-stops-cluster](../leader-with-stalled-disk-stops-cluster.md),
[stalled-leader-waits-for-an-election](../stalled-leader-waits-for-an-election.md),
[load-hangs-on-node-with-stalled-disk](../load-hangs-on-node-with-stalled-disk.md),
[new-holders-count-as-lost](../new-holders-count-as-lost.md),
[scrubber-reads-the-cache](../scrubber-reads-the-cache.md),
[swapped-addresses-fail-a-job](../swapped-addresses-fail-a-job.md),
[unmounted-disks-fail-a-job](../unmounted-disks-fail-a-job.md),
[damaged-leader-log-strands-a-voter](../damaged-leader-log-strands-a-voter.md),
[failed-read-counts-as-a-damaged-log](../failed-read-counts-as-a-damaged-log.md),
[failed-sync-of-a-full-segment](../failed-sync-of-a-full-segment.md),
[flipped-bit-in-an-upload-is-confirmed](../flipped-bit-in-an-upload-is-confirmed.md),
[read-error-refuses-a-sound-zip](../read-error-refuses-a-sound-zip.md),
[healing-never-reaches-the-node-with-room](../healing-never-reaches-the-node-with-room.md),
[healing-alternates-between-two-hanging-disks](../healing-alternates-between-two-hanging-disks.md),
[confirmation-counts-a-holder-that-died-in-it](../confirmation-counts-a-holder-that-died-in-it.md),
[full-compute-disk-fails-the-job](../full-compute-disk-fails-the-job.md),
[removed-scratch-counts-as-a-full-disk](../removed-scratch-counts-as-a-full-disk.md),
[stuck-read-hangs-an-export](../stuck-read-hangs-an-export.md),
[sync-hangs-in-the-leaders-log](../sync-hangs-in-the-leaders-log.md),
[unreadable-checkpoint-is-never-replaced](../unreadable-checkpoint-is-never-replaced.md),
[job-dropped-on-full-disks-returns](../job-dropped-on-full-disks-returns.md),
[second-election-on-a-disk-kept-full](../second-election-on-a-disk-kept-full.md),
[uneven-zones-confirm-within-one](../uneven-zones-confirm-within-one.md),
[failed-snapshot-keeps-voters-out](../failed-snapshot-keeps-voters-out.md),
[stuck-log-stops-the-cluster](../stuck-log-stops-the-cluster.md),
[two-slips-at-a-nodes-start](../two-slips-at-a-nodes-start.md),
[replaced-publication-returns-without-records](../replaced-publication-returns-without-records.md),
[four-open-limits-of-disks](../four-open-limits-of-disks.md),
[new-leader-inherits-a-stall](../new-leader-inherits-a-stall.md).
