# Lessons: jobs, results and upgrades

## Balance and progress

The limit on a worker's comparisons failed at the edges: in tiny jobs, with unequal nodes, and when a busy worker looked stalled. A run that waits must say why, and durations must come from a monotonic clock.

Entries:
[failing-fetches-give-no-reason](../failing-fetches-give-no-reason.md),
[job-times-under-clock-skew](../job-times-under-clock-skew.md),
[limit-lifted-for-a-busy-worker](../limit-lifted-for-a-busy-worker.md),
[preview-size-is-an-estimate](../preview-size-is-an-estimate.md),
[progress-ahead-of-the-pairs](../progress-ahead-of-the-pairs.md),
[repeated-failures-fill-the-log](../repeated-failures-fill-the-log.md),
[tiny-jobs-are-uneven](../tiny-jobs-are-uneven.md),
[uneven-with-one-larger-node](../uneven-with-one-larger-node.md),
[wait-follows-the-wall-clock](../wait-follows-the-wall-clock.md).

## Large components

Shortcuts for large components gave up silently, so a rule or an explanation held only for small ones. A rule must hold at every size, or the run must be refused.

Entries:
[apart-below-in-large-components](../apart-below-in-large-components.md),
[explain-finds-no-chain](../explain-finds-no-chain.md),
[explain-of-long-records-is-slow](../explain-of-long-records-is-slow.md),
[explain-scores-all-pairs-of-two-giants](../explain-scores-all-pairs-of-two-giants.md),
[explain-outlives-its-caller](../explain-outlives-its-caller.md).

## Earlier releases

New code recomputed what an old release had stored, and got other values. Stored pairs are now read as they are, and [results](../../revisions.md) and [batches](../../older-batches.md) record the revisions that made them. Nodes and commands of different releases must name both versions when they refuse each other.

Entries:
[explain-names-no-rule-after-upgrade](../explain-names-no-rule-after-upgrade.md),
[missed-node-of-upgrade-names-no-version](../missed-node-of-upgrade-names-no-version.md),
[mixed-releases-wait-without-a-word](../mixed-releases-wait-without-a-word.md),
[new-commands-crash-on-old-nodes](../new-commands-crash-on-old-nodes.md),
[old-and-new-loads-differ](../old-and-new-loads-differ.md),
[older-result-with-long-ids-has-no-entities](../older-result-with-long-ids-has-no-entities.md),
[older-results-and-todays-normalizers](../older-results-and-todays-normalizers.md),
[older-results-entities](../older-results-entities.md),
[plan-of-older-result-crashes](../plan-of-older-result-crashes.md),
[voters-wait-for-old-workers-without-a-version](../voters-wait-for-old-workers-without-a-version.md),
[job-inherits-a-damaged-file](../job-inherits-a-damaged-file.md),
[one-bad-node-uses-all-tries](../one-bad-node-uses-all-tries.md).
