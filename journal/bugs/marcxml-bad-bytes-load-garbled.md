# MARCXML with bytes that did not fit its encoding loaded with U+FFFD

**Found by** an independent test of the clients.

**How it showed.** Under `encoding="utf8"` or `windows-1252`, two different ids became one.

**Cause.** For such names the parser decodes with replacement.

**Fix.** The text is decoded as in all other formats, by the byte order mark, `--encoding`, or the declaration as
Commons IO reads it. Bad bytes make only their record unreadable, also in UTF-8, where they had refused the file.

**Test.** `MarcXmlTest.bytesThatDoNotFitMakeTheirRecordUnreadable` and
`theMarkTheOptionOrTheDeclarationNamesTheEncoding`.
