# Two stray quotes in a CSV file join rows (open)

**Found by** a reading of the journal.

**How it showed.** `1,"Ahoy,1990⏎2,b,2004⏎3,On 7",1980` loads as one record.

**Cause.** These bytes are also sound RFC 4180, and what any CSV writer makes of one record with that value.

**Fix.** None. No reader can give both writers their records. Refusing all such files would leave sound ones, such as
addresses of several lines, no way to load. With tabs the choice falls the other way, as tabs in values are rarer than
stray quotes.

**Test.** `TableReaderTest.strayQuotesHideNoRowOfACsv` and `aQuotedValueOfATsvIsNeverSplit`, both expected to fail.
