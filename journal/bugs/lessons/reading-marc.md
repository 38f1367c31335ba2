# Lessons: reading MARC

## Encodings

A leader does not reliably name its encoding, and Latin-1 can be valid MARC-8. Each test of spelling had a language or a field that misled it. The [test](../../latin1-or-marc8.md) refuses what it cannot decide, the manual states its limits, and `--encoding` overrules it.

Entries:
[latin1-passes-as-marc8](../latin1-passes-as-marc8.md),
[marc8-loop-only-guarded](../marc8-loop-only-guarded.md),
[marc8-subfield-0-joins-name](../marc8-subfield-0-joins-name.md),
[marc8-wide-reference-garbled](../marc8-wide-reference-garbled.md),
[marcxml-bad-bytes-load-garbled](../marcxml-bad-bytes-load-garbled.md),
[polish-marc8-refused](../polish-marc8-refused.md),
[underscore-in-url-refuses-marc8](../underscore-in-url-refuses-marc8.md).

## Text that vanished

The parsers skipped what they did not expect, so a record loaded without some of its fields, or took the next record with it. The rule is that unexpected content is either read or makes its record unreadable.

Entries:
[cut-marc-record-takes-next](../cut-marc-record-takes-next.md),
[embedded-holdings-drop-record](../embedded-holdings-drop-record.md),
[leader-with-no-break-spaces](../leader-with-no-break-spaces.md),
[marc-fields-dropped-without-a-word](../marc-fields-dropped-without-a-word.md),
[marc-json-loses-barcode](../marc-json-loses-barcode.md),
[marc-text-before-first-subfield-dropped](../marc-text-before-first-subfield-dropped.md),
[marcxml-markup-drops-field](../marcxml-markup-drops-field.md),
[marcxml-text-beside-subfields-dropped](../marcxml-text-beside-subfields-dropped.md),
[mrk-blank-line-leaves-a-stub](../mrk-blank-line-leaves-a-stub.md),
[mrk-braces-and-run-on-records](../mrk-braces-and-run-on-records.md),
[mrk-mnemonics-race](../mrk-mnemonics-race.md),
[oversized-marc-not-repaired](../oversized-marc-not-repaired.md).

## Continuations and OAI-PMH ids

The readers inferred a continuation from its tags, and an identifier's prefix from other records. Wrong guesses wiped or deleted the wrong record. Now [the stored record tells a continuation](../../continuations-by-the-stored-record.md), and [the caller states the prefix](../../oai-harvests.md).

Entries:
[continuation-wipes-record](../continuation-wipes-record.md),
[oai-deletes-wrong-record](../oai-deletes-wrong-record.md),
[oai-deletions-behind-a-digit-prefix-miss](../oai-deletions-behind-a-digit-prefix-miss.md),
[oai-end-misses-the-001](../oai-end-misses-the-001.md),
[xml-1.1-cdata-swallows-a-record](../xml-1.1-cdata-swallows-a-record.md),
[latin1-that-declares-unicode](../latin1-that-declares-unicode.md),
[sound-marc8-garbled](../sound-marc8-garbled.md),
[mrk-field-000-cuts-a-record](../mrk-field-000-cuts-a-record.md),
[mrk-mnemonics-give-other-characters](../mrk-mnemonics-give-other-characters.md),
[marc8-references-inside-a-script](../marc8-references-inside-a-script.md).
