# Lessons: requests on a shared node

## Let the data name its size

A fixed share for each route was wrong for every input that its author had not pictured. The code that allocates now announces the size, and one account for each request reserves it, waits or refuses.

Entries:
[marcxml-within-its-limit-exhausts-the-heap](../marcxml-within-its-limit-exhausts-the-heap.md),
[match-within-its-limits-ends-nodes](../match-within-its-limits-ends-nodes.md),
[merged-readers-exhaust-the-heap](../merged-readers-exhaust-the-heap.md),
[oversize-marc-json-field-ends-nodes](../oversize-marc-json-field-ends-nodes.md),
[parquet-export-of-many-fields-ends-nodes](../parquet-export-of-many-fields-ends-nodes.md),
[parquet-footer-ends-nodes](../parquet-footer-ends-nodes.md),
[xz-loads-exhaust-the-heap](../xz-loads-exhaust-the-heap.md).

## Hold nothing for a silent caller

Each route took its own permits and read its own body, so no watch saw both. Wrap the body once, record who holds what, and bound each credential.

Entries:
[one-librarys-stalled-loads-block-all-loads](../one-librarys-stalled-loads-block-all-loads.md),
[stalled-labels-upload-blocks-train-and-evaluate](../stalled-labels-upload-blocks-train-and-evaluate.md),
[stalled-match-upload-blocks-all-exports](../stalled-match-upload-blocks-all-exports.md).

## A run belongs to its reader

Start the run and its hold in one log entry, and free both in the one place where every request ends.

Entries:
[abandoned-merged-runs-go-on](../abandoned-merged-runs-go-on.md),
[head-requests-use-up-merged-exports](../head-requests-use-up-merged-exports.md),
[one-librarys-exports-block-all-merged](../one-librarys-exports-block-all-merged.md),
[read-only-stores-exports-without-limit](../read-only-stores-exports-without-limit.md).

## Refusals that came from the wrong place

A library's own rules, or the order of two checks, refused what the product allows.

Entries:
[library-is-told-revoked-by-a-restored-copy](../library-is-told-revoked-by-a-restored-copy.md),
[long-find-is-sent-as-a-post](../long-find-is-sent-as-a-post.md),
[nameless-json-key-stops-all-parquet-exports](../nameless-json-key-stops-all-parquet-exports.md),
[parquet-export-fails-on-field-named-list](../parquet-export-fails-on-field-named-list.md),
[library-reads-strangers-data-sets](../library-reads-strangers-data-sets.md),
[one-source-pushes-out-remembered-answers](../one-source-pushes-out-remembered-answers.md),
[one-library-fills-the-disks](../one-library-fills-the-disks.md),
[deletions-escape-the-disk-share](../deletions-escape-the-disk-share.md),
[shares-advice-frees-nothing](../shares-advice-frees-nothing.md),
[share-refuses-a-saved-loads-repeat](../share-refuses-a-saved-loads-repeat.md),
[saved-key-lifts-the-disk-share](../saved-key-lifts-the-disk-share.md),
[simultaneous-uploads-pass-the-disk-share](../simultaneous-uploads-pass-the-disk-share.md),
[more-certificates-give-more-turns](../more-certificates-give-more-turns.md),
[forgetting-answers-walks-all-sources](../forgetting-answers-walks-all-sources.md),
[unread-answer-keeps-its-turn](../unread-answer-keeps-its-turn.md),
[zstd-windows-pass-the-nodes-memory](../zstd-windows-pass-the-nodes-memory.md),
[one-wide-export-stops-all-loads](../one-wide-export-stops-all-loads.md),
[new-library-gets-no-credential](../new-library-gets-no-credential.md),
[early-credential-takes-another-data-set](../early-credential-takes-another-data-set.md),
[look-ups-wait-behind-small-loads](../look-ups-wait-behind-small-loads.md),
[loads-wait-without-a-limit](../loads-wait-without-a-limit.md),
[a-held-source-takes-the-others-room](../a-held-source-takes-the-others-room.md).
