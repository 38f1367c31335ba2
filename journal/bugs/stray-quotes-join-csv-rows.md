# Two stray quotes in a CSV file joined rows

**Found by** a reading of the journal.

**How it showed.** `1,"Ahoy,1990⏎2,b,2004⏎3,On 7",1980` loaded as one record.

**Cause.** These bytes are also sound RFC 4180, and what any CSV writer makes of one record with that value. Only tabs
and `|` were checked, for fear of refusing addresses of several lines.

**Fix.** No reader can give both writers their records, so the file is refused, and the message names `--format plain-tsv`
and the new `quoted-csv`. `StrayQuotes` keeps prose out of it: a comma before a space ends no cell, what would be a hidden
row's id may have a space only if the row's own has one, and half of the lines between must be rows too.

**Test.** `TableReaderTest.quotesThatReadBothWaysAreRefusedUntilTheFormatIsNamed`, `rowsBetweenStrayQuotesAreNeverOneReject`
and `proseIsNotTakenForRows`. The test that was expected to fail asked for three records, which would be a guess.

**Cost.** A sound narrow table with a value such as `a⏎b,c` needs `--format quoted-csv`. After a value with several lines and
a comma that no space follows, the rest of a piece goes through the slower parser.

**Left.** [Ragged rows](one-odd-row-lets-quotes-hide-1000.md).
