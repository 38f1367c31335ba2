# Telling Latin-1 from MARC-8

**Problem.** Latin-1's accented letters have the bytes of MARC-8's combining marks. A Latin-1 file was
refused only if it had a byte that MARC-8 leaves undefined, such as `ü`. Without one, `Pérez` loaded as
`Přez`. The leader does not help: exporters that write Latin-1 leave it saying MARC-8.

No rule can be exact, as `Přez` is good Czech. But a mark stands before its letter, so most MARC-8 looks
like nothing that a Latin-1 language writes (`Mèuller`, `Cafâe`). The design asks for such proof before it reads a
file as MARC-8. It never decodes as Latin-1 unasked, because the file may as well be Latin-2 or Windows-1251.

The trials used the 20,416 HathiTrust records written as MARC-8, of which 1,966 have special characters in
a field that is used, and the real MARC-8 files of NIST and marc4j.

| rule | real MARC-8 |
| --- | --- |
| Reject a record with any mark or sign outside a list of what MARC-8 uses; half of a file's records need proof | 40 HathiTrust records rejected, and a Tamil one of marc4j's. NIST's file refused: two names without proof recur in it. |
| Reject only what is typical of Latin-1; a fifth need proof | 3 rejected, which refuses the whole file |
| The same, and 100 records with proof excuse one with a single such sign | none rejected |

I expected real MARC-8 to be tidy. It has `þ` for an apostrophe, an underscore on every letter of a
word, and marks after their letter (`Tuèrbner`). The last is Latin-1 byte for byte, so only the rest
of the file can speak for it. Since a batch is all or nothing, doubtful records are read at once and
the file is judged at its end. Holding them back would have changed which of two equal ids wins.

Files that load without `--encoding`, when every record in them has special characters:

| records | encoding | files of 1 record | of 3 | of 10 | one file |
| --- | --- | --- | --- | --- | --- |
| HathiTrust, tuned on | MARC-8 | 1,779 of 1,966 | 652 of 655 | 193 of 196 | loads |
| | Latin-1 | 5 of 1,311 | 0 of 437 | 0 of 131 | refused |
| | Latin-2 | 58 of 1,179 | 3 of 393 | 0 of 117 | refused |
| US government, looked at once | MARC-8 | 1,292 of 1,306 | 435 of 435 | 130 of 130 | loads |
| | Latin-1 | 0 of 371 | 0 of 123 | 0 of 37 | refused |
| One word a record, from Debian's lists for nine languages, not tuned on | MARC-8 | 26,234 of 27,000 | 8,996 of 9,000 | | |
| | Latin-1 | 12 of 24,247 | 0 of 8,082 | | |

Of the five HathiTrust records, four hold doubly encoded UTF-8 and are read as UTF-8. The fifth is
`Tâoism`. Six of the twelve words (`bâilleur`, `loquaçment`) led to two exceptions afterwards.

A model of letter trigrams would probably do better on single words. It needs training text for
dozens of languages and romanizations, and was not built.

The same work found two faults beside it. A UTF-8 record with one broken byte loaded with U+FFFD in its
place, and one that really held U+FFFD was taken for MARC-8. The first is now unreadable, and the second loads.
