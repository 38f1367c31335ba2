# The manual promised more than the churn guard does

**Found by** a tester.

**How it showed.** Under `follow`, a source of 50,000 records was loaded after the order's first publication and deleted again, without a halt.

**Cause.** The guard compares with the publication of a day ago, or the order's first. That is its defined meaning, and it lets a mistaken load be undone. The manual spoke of all records.

**Fix.** The manual says what is compared, and that later records are not guarded yet. The behaviour is unchanged.

**Test.** None is new. `ArchiveTest.churnAddsUpSinceTheFirstPublicationButNotWhatWasTakenBack` covers the comparison.

**Cost.** None.
