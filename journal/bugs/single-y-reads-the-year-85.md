# The date format `d/M/y` read `85` as the year 85

**Found by** a test of [the fix for `yy`](short-year-has-no-century.md).

**How it showed.** `9/3/85` and `9/3/1985` both fitted the format, 1,900 years apart, and no warning counted either.

**Cause.** In Java's patterns, one `y` or `u` takes any number of digits as they stand.

**Fix.** Such a format counts as a short and a long one at once. So a new job must name the first year, as in `d/M/y from 1930`, which reads both spellings as one day. A format with an era needs none.
No format that was valid gives other days, so stored jobs open as they are, and the revision stays.

**Test.** `JobFileTest.soDoesAFormatThatReadsBoth`, and `TextNormalizersTest`.

**Cost.** A job file with `y-MM-dd` is refused until it says `yyyy`.

**Not taken.** Letting `y` fit only long years would empty the field of a job whose years are all short, with only a warning.
