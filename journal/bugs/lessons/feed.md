# Lessons: the libraries' feed and merged records

## The feed

A number names a publication only within one history, and "the latest" changes between two commands. Whatever is kept outside the cluster must say what it was made from, and the next step must check that.

Entries:
[revert-during-nightly-leaves-a-gap-in-the-feed](../revert-during-nightly-leaves-a-gap-in-the-feed.md),
[nightly-exports-nothing-on-a-rebuilt-cluster](../nightly-exports-nothing-on-a-rebuilt-cluster.md),
[nightly-fails-every-night-after-a-restore](../nightly-fails-every-night-after-a-restore.md),
[nightly-folder-is-not-synced](../nightly-folder-is-not-synced.md),
[merged-changes-do-not-fit-the-full-export](../merged-changes-do-not-fit-the-full-export.md),
[change-of-marc-form-edits-every-record](../change-of-marc-form-edits-every-record.md),
[patient-export-exits-2-after-an-outage](../patient-export-exits-2-after-an-outage.md),
[misspelled-source-looks-like-a-quiet-night](../misspelled-source-looks-like-a-quiet-night.md).

## Merged records

Rules that built fields anew lost what they did not know, and each refusal of one record refused everyone's export. Keep what is not understood, and let no size depend on memory.

Entries:
[merged-drops-numbers-of-010-and-035](../merged-drops-numbers-of-010-and-035.md),
[merged-repeats-one-issn](../merged-repeats-one-issn.md),
- [Merged MARC had one number in two 035s](../number-in-two-035s.md)
[long-link-numbers-mix](../long-link-numbers-mix.md),
[library-reads-others-donors-and-prices](../library-reads-others-donors-and-prices.md),
[one-long-field-stops-all-nightly-exports](../one-long-field-stops-all-nightly-exports.md),
[serve-refuses-tables](../serve-refuses-tables.md),
[one-large-entity-stops-all-merged-exports](../one-large-entity-stops-all-merged-exports.md).

## One record among all

A limit that fails the job suits a mistake in the job, not a record that someone else sent. Decide for each limit what becomes of the one record.

Entries:
[one-marc-record-fails-the-presets-job](../one-marc-record-fails-the-presets-job.md),
[truncated-list-doubles-pairs](../truncated-list-doubles-pairs.md),
[merged-within-its-limit-runs-out-of-memory](../merged-within-its-limit-runs-out-of-memory.md),
[preset-misses-stated-vetoes](../preset-misses-stated-vetoes.md),
[preset-takes-a-whole-name-for-a-short-form](../preset-takes-a-whole-name-for-a-short-form.md),
[volume-punctuation-is-a-veto](../volume-punctuation-is-a-veto.md),
[dedupe-spreadsheet-leaves-formulas](../dedupe-spreadsheet-leaves-formulas.md).
- [A first night that was cut off could not be run again](../first-night-cannot-be-run-again.md)
- [`sync` took a misspelled folder of a bucket for an empty one](../misspelled-bucket-folder-passes-as-empty.md)
