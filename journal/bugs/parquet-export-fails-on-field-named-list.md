# A Parquet export failed on the lists `tags` and `tags.list`

**Found by** an independent test of exports.

**How it showed.** `records` exited 1, as the column's name was ambiguous.

**Cause.** The library finds a list by its dotted path, and the inner group of `tags` has that path too.

**Fix.** Such a list gets an underscore before its name, as a field named `id` does.

**Test.** `ListColumnsTest.parquetTakesEveryNameThatALoadCanStore`.

**What failed.** The library takes values by their column's number, but has no such call for a list's offsets.
