# pandas periods loaded as counts since 1970

**Found by** an independent test of tables from pandas.

**How it showed.** The day 1987-03-09 became `6276`.

**Cause.** The Arrow schema was read only for durations.

**Fix.** `ArrowHints` also reads periods. Days, months, quarters and years become the text that pandas shows, and other frequencies are refused with their column.

**Test.** `ParquetReaderTest.pandasPeriodsAndZonedTimesKeepTheirDay`.
