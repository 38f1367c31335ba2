# A spreadsheet's errors in other languages passed as ids

**Found by** an independent test of the readers.

**How it showed.** Of 50 rows with the id `#NV`, `#BEZUG!`, `#SPILL!` or `Err:502`, one was left, with exit 0. So with `1.2345678901234568e16`.

**Cause.** The errors were a list of seven English words, and a rounded double was known only as Excel, Python and Java print it.

**Fix.** An error is known by its form: `#`, capitals, and `!` or `?`. The names of `#N/A` lack that end, and are two letters around a slash or on a short list.

**Test.** `TableReaderTest.idsThatWereNotMeantAreRefused`.

**Cost.** An id such as `#WOW!` is unreadable.
