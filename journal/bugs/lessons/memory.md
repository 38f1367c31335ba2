# Lessons: memory

## Sizes that nobody counted

Bounds counted records or requests, while the memory went to names, keys, columns, outcomes or threads. A retry then took the same input to the next node, and ended that node too. Bound every structure in bytes, stream what can be large, and fail the request and not the node. A node now has [one memory budget](../../one-memory-budget.md).

Entries:
[call-out-of-memory-ends-node](../call-out-of-memory-ends-node.md),
[committed-result-kills-its-readers](../committed-result-kills-its-readers.md),
[component-must-fit-half-a-heap](../component-must-fit-half-a-heap.md),
[many-sources-fill-an-owners-heap](../many-sources-fill-an-owners-heap.md),
[full-heap-freezes-a-node](../full-heap-freezes-a-node.md),
[field-names-kill-all-voters](../field-names-kill-all-voters.md),
[field-names-of-many-files-end-nodes](../field-names-of-many-files-end-nodes.md),
[field-names-within-limit-end-node](../field-names-within-limit-end-node.md),
[fold-of-expanding-text-hangs](../fold-of-expanding-text-hangs.md),
[long-field-names-end-voters](../long-field-names-end-voters.md),
[look-up-of-a-wide-record-kills-node](../look-up-of-a-wide-record-kills-node.md),
[many-keys-component-refused](../many-keys-component-refused.md),
[many-rejects-kill-node](../many-rejects-kill-node.md),
[many-small-marc-files-kill-node](../many-small-marc-files-kill-node.md),
[million-keys-fail-on-least-memory](../million-keys-fail-on-least-memory.md),
[record-lookup-kills-nodes](../record-lookup-kills-nodes.md),
[rules-fail-on-a-small-component-of-long-records](../rules-fail-on-a-small-component-of-long-records.md),
[too-many-tiles-of-long-records](../too-many-tiles-of-long-records.md),
[unfinished-handshakes-take-node-down](../unfinished-handshakes-take-node-down.md),
[verify-of-large-records-ends-nodes](../verify-of-large-records-ends-nodes.md),
[waits-take-a-thread-each](../waits-take-a-thread-each.md),
[yaml-merges-fill-the-heap](../yaml-merges-fill-the-heap.md).

## The metadata

Every voter holds the whole state, so one oversized command or state harms all voters at once. The log's writer checks the size before it appends. A command should refer to what the log already has, and not list it again.

Entries:
[batch-of-many-files-fails-at-confirmation](../batch-of-many-files-fails-at-confirmation.md),
[full-metadata-refuses-slowly](../full-metadata-refuses-slowly.md),
[result-of-many-files-fails-at-commit](../result-of-many-files-fails-at-commit.md),
[slow-start-after-many-nights](../slow-start-after-many-nights.md),
[two-states-near-the-limit](../two-states-near-the-limit.md),
[waiting-commands-pass-the-metadata-limit](../waiting-commands-pass-the-metadata-limit.md),
[one-small-node-refuses-the-entities](../one-small-node-refuses-the-entities.md),
[two-components-share-one-limit](../two-components-share-one-limit.md),
[small-nodes-cannot-read-a-large-nodes-result](../small-nodes-cannot-read-a-large-nodes-result.md),
[forbidden-joins-take-a-pass-each](../forbidden-joins-take-a-pass-each.md),
[members-weight-omits-earlier-keys](../members-weight-omits-earlier-keys.md),
[several-giant-jobs-end-every-leader](../several-giant-jobs-end-every-leader.md),
[smaller-leader-fails-a-running-job](../smaller-leader-fails-a-running-job.md),
[burst-leaves-the-leader-without-descriptors](../burst-leaves-the-leader-without-descriptors.md),
[one-shortage-breaks-parquet-until-restart](../one-shortage-breaks-parquet-until-restart.md),
[abandoned-commands-pile-up](../abandoned-commands-pile-up.md),
[slow-large-node-counts-as-absent](../slow-large-node-counts-as-absent.md),
[listing-ends-a-full-small-node](../listing-ends-a-full-small-node.md),
[steady-small-loads-fill-the-leaders-heap](../steady-small-loads-fill-the-leaders-heap.md).
