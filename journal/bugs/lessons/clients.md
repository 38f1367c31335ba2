# Lessons: commands, the API and `evaluate`

## Labels in `evaluate`

`evaluate` guessed from a header whether labels were pairs or entities, and which columns held the ids. A wrong guess gave plausible figures, and three of these bugs came from earlier fixes. Refuse a doubtful file rather than guess.

Entries:
[evaluate-at-commit-uses-threshold-zero](../evaluate-at-commit-uses-threshold-zero.md),
[evaluate-guesses-a-labels-record](../evaluate-guesses-a-labels-record.md),
[evaluate-prefers-other-id-columns](../evaluate-prefers-other-id-columns.md),
[evaluate-reads-entities-as-pairs](../evaluate-reads-entities-as-pairs.md),
[evaluate-reads-pairs-as-entities](../evaluate-reads-pairs-as-entities.md),
[evaluate-refuses-two-cluster-columns](../evaluate-refuses-two-cluster-columns.md),
[evaluate-takes-na-for-an-entity](../evaluate-takes-na-for-an-entity.md),
[evaluate-takes-noise-for-an-entity](../evaluate-takes-noise-for-an-entity.md),
[evaluate-takes-wrong-columns](../evaluate-takes-wrong-columns.md).

## Exit codes and scripts

Exit code 2 promises that nothing changed, so no fault after a possible save may give it. One source's failure must not stop the other sources, and a script must not go on after a failure that it does not understand.

Entries:
[exit-2-after-batch-was-saved](../exit-2-after-batch-was-saved.md),
[exit-2-when-rejects-cannot-be-written](../exit-2-when-rejects-cannot-be-written.md),
[metrics-hang-without-a-majority](../metrics-hang-without-a-majority.md),
[nightly-goes-on-after-any-failure](../nightly-goes-on-after-any-failure.md),
[nightly-stops-at-one-missing-dump](../nightly-stops-at-one-missing-dump.md),
[one-bad-number-stops-all-sources](../one-bad-number-stops-all-sources.md),
[nightly-never-drops-an-interrupted-job](../nightly-never-drops-an-interrupted-job.md),
[disk-free-metric-stands-still](../disk-free-metric-stands-still.md),
[gone-nodes-alert-counts-compute-nodes](../gone-nodes-alert-counts-compute-nodes.md),
[python-hangs-a-process-pool](../python-hangs-a-process-pool.md),
[overlapping-nights](../overlapping-nights.md),
[ready-metric-disagrees](../ready-metric-disagrees.md),
[report-overtaken-by-drop](../report-overtaken-by-drop.md),
[stopping-node-answers-500](../stopping-node-answers-500.md).

## Slow connections

Time limits on a whole request cut off clients that were slow but steady. A limit now applies to each transfer, and a slow export gives up its turn but keeps its connection.

Entries:
[https-connection-cut-after-30-s](../https-connection-cut-after-30-s.md),
[one-byte-write-has-no-stall-limit](../one-byte-write-has-no-stall-limit.md),
[quiet-pipe-fails-after-18-minutes](../quiet-pipe-fails-after-18-minutes.md),
[steady-reader-is-cut-off](../steady-reader-is-cut-off.md),
[steady-request-is-cut-off](../steady-request-is-cut-off.md),
[reused-connection-garbles-a-request](../reused-connection-garbles-a-request.md),
[streamed-multipart-load-is-reset](../streamed-multipart-load-is-reset.md),
[two-exports-block-each-other](../two-exports-block-each-other.md).

## Files and text

Replacing an output file by renaming harmed whatever else the name stood for: an input, a descriptor, the working folder or an access list. Outputs are now checked before the work starts. Text must be cut and buffered by whole characters.

Entries:
[export-widens-access-of-acl-file](../export-widens-access-of-acl-file.md),
[failed-export-ends-inside-row](../failed-export-ends-inside-row.md),
[job-file-with-emoji-at-1024](../job-file-with-emoji-at-1024.md),
[library-leaves-records-on-disk](../library-leaves-records-on-disk.md),
[message-cut-inside-a-character](../message-cut-inside-a-character.md),
[out-dot-replaces-working-folder](../out-dot-replaces-working-folder.md),
[moved-installation-cannot-read-xz](../moved-installation-cannot-read-xz.md),
[output-to-descriptor-replaces-log](../output-to-descriptor-replaces-log.md),
[pipe-load-refused-once-rejects-exists](../pipe-load-refused-once-rejects-exists.md),
[rejects-overwrites-input-in-folder](../rejects-overwrites-input-in-folder.md),
[spreadsheet-formula-after-nul](../spreadsheet-formula-after-nul.md),
[python-job-reads-row-numbers-as-ids](../python-job-reads-row-numbers-as-ids.md),
[python-takes-digits-for-ids](../python-takes-digits-for-ids.md),
[find-fails-within-its-limit](../find-fails-within-its-limit.md),
[lost-connection-hangs-a-command](../lost-connection-hangs-a-command.md),
[suspended-command-does-not-retry](../suspended-command-does-not-retry.md),
[python-program-aborts-at-its-end](../python-program-aborts-at-its-end.md),
[lost-connection-hangs-a-python-load](../lost-connection-hangs-a-python-load.md).
