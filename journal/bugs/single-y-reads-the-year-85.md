# The date format `d/M/y` read `85` as the year 85

**Found by** a test of [the fix for `yy`](short-year-has-no-century.md).

**How it showed.** `9/3/85` and `9/3/1985` both fitted the format, 1,900 years apart, and no warning counted either.

**Cause.** In Java's patterns, one `y` or `u` takes any number of digits as they stand.

**Fix.** A single `y` needs three digits or more, unless the format has an era. So `85` goes on to the next format, or is counted by the warning. `d/M/y from 1930` reads both spellings as one day.

**Test.** `TextNormalizersTest.givesItsValues`.

**Cost.** `date` has revision 2. A job that read only short years with `y` must add `from`.

**What failed.** I first refused every single `y` without `from`. That stopped working job files whose years all have four digits, which gained nothing.
