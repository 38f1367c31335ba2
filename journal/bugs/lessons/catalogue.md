# Lessons: the catalogue, decisions and the page

A change must say what its sender saw, or it lands on a state that nobody meant. What cannot be replaced must not depend on anything that can.

Entries:
[reload-after-drop-loses-overrides-and-ids](../reload-after-drop-loses-overrides-and-ids.md),
[repaired-source-can-never-be-published](../repaired-source-can-never-be-published.md),
[retired-id-forwards-to-another-book](../retired-id-forwards-to-another-book.md),
[lost-entities-are-never-computed-again](../lost-entities-are-never-computed-again.md),
[stale-publish-undoes-overrides](../stale-publish-undoes-overrides.md),
[dropped-job-can-be-published](../dropped-job-can-be-published.md),
[repeated-revert-publishes-the-bad-night-again](../repeated-revert-publishes-the-bad-night-again.md),
[refused-revert-lands-when-repeated](../refused-revert-lands-when-repeated.md),
[used-key-ignores-run-full](../used-key-ignores-run-full.md),
[old-receipt-confirms-any-load](../old-receipt-confirms-any-load.md),
[upgraded-job-falsely-lacks-a-load](../upgraded-job-falsely-lacks-a-load.md),
- [After an upgrade from 0.2.0, an older job could replace a newer one](../stale-job-of-an-early-release-is-published.md)
[library-reads-a-dropped-data-set](../library-reads-a-dropped-data-set.md),
[page-lands-a-given-up-override](../page-lands-a-given-up-override.md),
[split-from-a-stale-page-hits-another-entity](../split-from-a-stale-page-hits-another-entity.md),
[page-erases-decisions](../page-erases-decisions.md),
[false-reason-for-a-pair](../false-reason-for-a-pair.md),
[page-misleads](../page-misleads.md),
[library-second-revert-republishes](../library-second-revert-republishes.md),
[library-progress-deadlocks-with-a-reader](../library-progress-deadlocks-with-a-reader.md),
[page-says-not-saved-of-a-saved-decision](../page-says-not-saved-of-a-saved-decision.md),
[library-deadlocks-if-progress-asks-the-engine](../library-deadlocks-if-progress-asks-the-engine.md),
[merged-parts-system-numbers](../merged-parts-system-numbers.md),
[qualified-035-loses-its-source](../qualified-035-loses-its-source.md),
[dedupe-leaves-out-merged-marc](../dedupe-leaves-out-merged-marc.md),
[decisions-on-records-out-of-date](../decisions-on-records-out-of-date.md),
[upgrade-exports-unchanged-marc-as-changed](../upgrade-exports-unchanged-marc-as-changed.md),
[full-disks-make-publish-count-all-as-edited](../full-disks-make-publish-count-all-as-edited.md),
[publish-waits-for-a-machine-that-is-gone](../publish-waits-for-a-machine-that-is-gone.md),
[catalogue-changes-share-their-keys](../catalogue-changes-share-their-keys.md),
[library-gets-no-series](../library-gets-no-series.md),
[reverted-id-forwards-to-another-book](../reverted-id-forwards-to-another-book.md),
[upgraded-id-follows-a-reverted-merge](../upgraded-id-follows-a-reverted-merge.md),
- [A publication of 0.6.0 keeps that release's successors](../older-publication-keeps-its-successors.md)
[id-retired-by-0-6-leads-to-the-other-book](../id-retired-by-0-6-leads-to-the-other-book.md),
[replaced-entities-still-fail-backups](../replaced-entities-still-fail-backups.md),
[unread-lost-entities-fail-backups](../unread-lost-entities-fail-backups.md),
[verify-misses-lost-analysis](../verify-misses-lost-analysis.md),
- [`verify` called a job sound whose records had lost a file](../verify-misses-lost-input.md)
[verify-misses-a-doubled-pair](../verify-misses-a-doubled-pair.md),
[status-asks-for-nodes-that-are-up](../status-asks-for-nodes-that-are-up.md),
[status-calls-an-unmounted-disks-files-lost](../status-calls-an-unmounted-disks-files-lost.md),
[merged-table-holds-an-entitys-ids](../merged-table-holds-an-entitys-ids.md),
[parquet-changes-do-not-fit-an-earlier-export](../parquet-changes-do-not-fit-an-earlier-export.md),
[merged-since-skips-the-upgrade](../merged-since-skips-the-upgrade.md),
[retired-ids-lead-to-each-other](../retired-ids-lead-to-each-other.md),
[sru-splits-only-at-ascii-spaces](../sru-splits-only-at-ascii-spaces.md),
[unknown-source-passes-between-known-ones](../unknown-source-passes-between-known-ones.md),
[successor-lost-after-two-reverts](../successor-lost-after-two-reverts.md),
[renaming-counts-as-churn](../renaming-counts-as-churn.md),
[churn-guard-ignores-todays-records](../churn-guard-ignores-todays-records.md),
[trim-resets-the-churn-guard](../trim-resets-the-churn-guard.md),
[undo-moves-an-override-after-another-renaming](../undo-moves-an-override-after-another-renaming.md),
[small-publications-use-up-the-anchors](../small-publications-use-up-the-anchors.md),
[a-new-field-uses-up-an-anchor](../a-new-field-uses-up-an-anchor.md),
[find-has-later-fields-after-a-revert](../find-has-later-fields-after-a-revert.md),
[set-harvest-loses-deletions-after-a-revert](../set-harvest-loses-deletions-after-a-revert.md),
[marc-since-skips-the-upgrade-after-revert-to](../marc-since-skips-the-upgrade-after-revert-to.md).
