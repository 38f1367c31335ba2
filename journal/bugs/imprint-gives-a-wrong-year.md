# An imprint can give a wrong year (open)

**Found by** a tester.

**How it shows.** Without a year in 008, a copyright date in a first 264 beats the year of publication. "1957 [ie.1958]" gives 1957, and "[2043 B.C.?]" gives 2043.

**Cause.** `year` takes the first four digits of any imprint, and knows only "i.e." and "that is" as corrections.

**Why it is open.** The change is small, but `year` is part of `fingerprint`. Both would need an entry in `MarcRevisions`, and then every stored MARC source must be loaded again before it is compared with a new one. No code was tried.

**Test.** `MarcPresetCasesTest.aCorrectedYearCountsHoweverItIsSpelled`, a known issue.
