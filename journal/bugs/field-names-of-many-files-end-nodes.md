# One load of many files with different field names ended the nodes that took it

**Found by** an independent test of the limits.

**How it showed.** A folder of 1,000 small files, each with 1,000 long names of its own, filled the heap of one `512m` node after another. It was never refused.

**Cause.** Names were limited for each file, and for the metadata at confirmation. Between the two, `BatchWriter` held any number.

**Fix.** It refuses a batch as soon as that has over 100,000 different names, or 4 MiB of them. That also bounds how far one load can take the metadata past its limit.

**Test.** `BundleTest.aBatchStopsReadingAtTooManyFieldNames`.

**Cost.** A new limit, also on large nodes and in the library. Files that share their names are not affected.
