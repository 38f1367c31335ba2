# A later job lacked the late keys of a truncated list

**Found by** a tester, who ran one job before and after [late keys](preset-omits-pairs-of-a-long-set.md#titles-and-names) were added.

**How it showed.** The later job had no pair, and a full job had one.

**Cause.** The keys changed, and the revision `truncate` stayed 2. Only builds of 0.8.0 had stored that revision.

**Fix.** It is 3.

**Test.** `RevisionsTest.aResultWithoutLateKeysIsNotBuiltOn`.

**Cost.** After such a build, the next job that truncates runs in full.
