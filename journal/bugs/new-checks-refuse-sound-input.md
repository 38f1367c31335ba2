# New checks refused input that had loaded

**Found by** a tester, who compared the readers before and after those checks.

| what was refused | cause | fix | test |
| --- | --- | --- | --- |
| An archive or folder with a short note that has a Markdown table, badges, links, counts such as `1,563 records`, or checksums | Such lines [counted as rows](file-named-like-a-marker-is-skipped.md). | They do not. A header of several columns needs a second line with a delimiter. | `ArchivesTest.shortNotesWithTablesLinksAndNumbersAreLeftOut` |
| A zip with a web server's page behind it | [All text behind a zip](table-behind-a-zip-vanishes.md) was refused. | Text from `<html>` to `</html>` passed. That hid a table, and was taken back. | `ArchivesTest.onlyPaddingMayFollowAZip` |
| A whole file of UTF-8, for one MARC-8 accent in a local note | [A lone spelling](latin1-that-declares-unicode.md) counted in unused fields too. | It refuses only if a used field relies on it. The message then names `--encoding utf-8`, as the other encodings would garble the rest. | `Marc8OrLatinTest.aLoneSpellingInAnUnusedFieldRefusesNoFile` and the test after it |
| Times before 1900 from a Spark session in `GMT+8:00` | Java wants two digits, and [Spark](spark-legacy-dates-shift.md) does not. | The zone is padded. | `ParquetReaderTest.sparksZoneMayHaveSingleDigits` |
| `.mrk` without blank lines, whose leaders have the tag 000 and `#`, `^` or capitals | They [passed for fields](mrk-field-000-cuts-a-record.md). | They are leaders. | `MarcSpellingsTest.leadersWithTheTag000NeedNoBlankLines` |

**Cost.** Latin-1 that is spelled like MARC-8 is read as that in an unused field, as it was before. A note that is mostly a table with tabs, and an unknown marker of several lines, are still refused.
