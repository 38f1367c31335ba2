# Lessons: damaged dumps, and what a source is

## Damage

A sound structure does not show that a record is one record. Let every reader report all that it notices, and let the last dump say what is usual.

Entries:
[hole-in-a-dump-removes-records](../hole-in-a-dump-removes-records.md),
- [A packed dump that ended inside a row removed records](../packed-dump-cut-inside-a-row.md)
- [A sound incremental tar was called damaged](../sound-tar-is-called-damaged.md)
- [An archive's own name became a field](../archive-name-becomes-a-field.md)
- [Partitions that were not named in UTF-8 became one value](../partition-names-lose-their-letters.md)
- [A zip left out a file with a Japanese name](../zip-skips-a-file-with-a-japanese-name.md)
[stray-quotes-remove-records](../stray-quotes-remove-records.md),
[usual-rejects-block-a-source](../usual-rejects-block-a-source.md),
[first-dump-after-the-upgrade-excuses-damage](../first-dump-after-the-upgrade-excuses-damage.md),
[nightly-cannot-state-usual-flaws](../nightly-cannot-state-usual-flaws.md),
[zeroed-tail-passes-for-padding](../zeroed-tail-passes-for-padding.md),
[inputs-that-cannot-be-told-apart](../inputs-that-cannot-be-told-apart.md).

## Sources

A name that a file or an id happens to have is no statement by the caller.

Entries:
[source-takes-records-without-one](../source-takes-records-without-one.md),
[renamed-dump-doubles-a-source](../renamed-dump-doubles-a-source.md),
[one-library-fills-the-metadata](../one-library-fills-the-metadata.md).

## Readers

A rule that holds only for the fields or files that were thought of first fails on the others.

Entries:
[continued-record-loses-its-id](../continued-record-loses-its-id.md),
[marcxml-drops-short-text](../marcxml-drops-short-text.md),
[unused-fields-are-decoded-by-other-rules](../unused-fields-are-decoded-by-other-rules.md),
[originals-lose-undecodable-bytes](../originals-lose-undecodable-bytes.md),
[marcxml-export-drops-text-before-subfields](../marcxml-export-drops-text-before-subfields.md),
[marc8-accent-breaks-a-reference](../marc8-accent-breaks-a-reference.md),
[marc8-script-lowers-subfield-codes](../marc8-script-lowers-subfield-codes.md),
- [In MARC-8 with an open script, a subfield can run into the one before it](../open-script-swallows-a-subfield.md)
- [An unknown wide character can garble the text after it](../wide-text-out-of-step.md)
[late-title-parts-an-exported-record](../late-title-parts-an-exported-record.md),
- [A continuation loses a control field that equals one of the first part](../continuation-drops-equal-control-fields.md)
[record-is-taken-for-a-header](../record-is-taken-for-a-header.md),
[dos-end-mark-changes-an-id](../dos-end-mark-changes-an-id.md),
[unchosen-order-of-files-decides](../unchosen-order-of-files-decides.md),
[rounded-id-replaces-a-stored-record](../rounded-id-replaces-a-stored-record.md),
[harvests-without-evidence-or-from-one](../harvests-without-evidence-or-from-one.md),
[untitled-records-hit-a-needless-limit](../untitled-records-hit-a-needless-limit.md),
[late-key-of-labels-is-ignored](../late-key-of-labels-is-ignored.md),
[partial-harvests-remove-records](../partial-harvests-remove-records.md),
[stored-titles-change-a-repeated-load](../stored-titles-change-a-repeated-load.md),
[subscript-leaves-a-note-in-mnemonics](../subscript-leaves-a-note-in-mnemonics.md),
[byte-order-mark-enters-an-id](../byte-order-mark-enters-an-id.md),
[quotes-after-a-byte-order-mark-are-text](../quotes-after-a-byte-order-mark-are-text.md),
[marked-id-does-not-read-back](../marked-id-does-not-read-back.md),
[appended-utf16-loads-as-ids](../appended-utf16-loads-as-ids.md),
[match-refuses-the-longest-id](../match-refuses-the-longest-id.md),
[zeroed-tail-ends-a-tar](../zeroed-tail-ends-a-tar.md),
[long-reject-excuses-a-hole](../long-reject-excuses-a-hole.md),
[folder-hides-files-of-records](../folder-hides-files-of-records.md),
[curl-joins-the-ids-of-a-deletion](../curl-joins-the-ids-of-a-deletion.md),
[binary-ids-collide](../binary-ids-collide.md),
[byte-order-mark-in-joined-lists](../byte-order-mark-in-joined-lists.md),
[lone-rounded-id-replaces-a-record](../lone-rounded-id-replaces-a-record.md),
[empty-source-leaves-stale-entities](../empty-source-leaves-stale-entities.md),
[very-long-rounded-id-is-not-noticed](../very-long-rounded-id-is-not-noticed.md),
[row-for-each-item-blocks-dumps](../row-for-each-item-blocks-dumps.md),
[doubtful-note-refuses-its-file](../doubtful-note-refuses-its-file.md),
[partition-ignores-its-stated-type](../partition-ignores-its-stated-type.md),
[unnamed-index-level-is-a-field](../unnamed-index-level-is-a-field.md),
[refused-listing-lets-names-become-sources](../refused-listing-lets-names-become-sources.md),
[crafted-id-replaces-an-unchecked-row](../crafted-id-replaces-an-unchecked-row.md),
[first-fixes-for-dumps-had-gaps](../first-fixes-for-dumps-had-gaps.md),
[cut-dump-removes-what-changes-added](../cut-dump-removes-what-changes-added.md),
[new-record-hides-a-slipped-one](../new-record-hides-a-slipped-one.md),
[packed-dump-counts-as-another](../packed-dump-counts-as-another.md),
[saved-harvest-loses-a-slipped-record](../saved-harvest-loses-a-slipped-record.md),
[sync-loses-a-slipped-record-of-saved-pages](../sync-loses-a-slipped-record-of-saved-pages.md),
[kept-reject-counts-as-replaced](../kept-reject-counts-as-replaced.md).
