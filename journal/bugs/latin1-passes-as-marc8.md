# A small Latin-1 MARC file can be read as MARC-8 (open)

**Found by** [the trials of the detector](../latin1-or-marc8.md).

**How it showed.** `Tâoism` in Latin-1 loads as `Tóism`.

**Cause.** Both records have the same bytes, and leaders say MARC-8 for both.

**Fix, for Latin-2 in its own languages.** If the 008 names Czech, Polish, Romanian or another language of Latin-2, a byte that is one of
that language's letters there is no longer proof of MARC-8. `latin2IsNotTakenForMarc8InItsOwnLanguages` shows it. Before and after:

| files | Latin-2 garbled | MARC-8 refused |
| --- | --- | --- |
| 1,400 of one record, with two accented words from Debian's lists for seven languages | 226, then 0 | 395, then 533 |
| 140 of ten such records | 2, then 0 | 15, then 18 |
| one HathiTrust record with special characters: 1,092 that Latin-2 can hold, of 2,232 | 9, then 9 | 187, then 187 |
| ten such records: 109, of 223 | 0, then 0 | 3, then 3 |

**Why the rest stays.** `Tâoism` in Latin-1 and `Tóism` in MARC-8 are the same file, in an English record, and `López` has the
same two bytes. The language cannot help with Latin-1 either: French `â` is MARC-8's acute, so most small French files would be refused.
The loss is 5 of 1,352 one-record files from HathiTrust, and none of 135 with ten records.

**Test.** `Marc8OrLatinTest.latin1ThatDeclaresMarc8AndIsValidMarc8KeepsItsTitle`, expected to fail. A record that [declares Unicode](latin1-that-declares-unicode.md) is refused.
