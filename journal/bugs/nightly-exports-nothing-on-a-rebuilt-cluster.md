# On a rebuilt cluster, the night exported nothing

**Found by** an independent test of the operator's tools.

**How it showed.** The new cluster's publication 1 met the old cluster's folder `1`. The script exited 0 without an export.

**Cause.** A folder was known only by its number, which a new cluster gives out again.

**Fix.** Each folder records its publication's data set, number, time and job. The script follows it only if the cluster lists that very publication, and else exits 2 with the way on. Each folder also says which one it follows, and 0 means that it replaces everything.

**Test.** `NightlyFeedIT`, `NightlyScriptTest`.

**Cost.** Two more commands a night. A folder of 0.6.0 has no such record, and is followed if it is not older than the publication of its number. A copy that lost its time stamp would pass that on a rebuilt cluster.

**What else was considered.** The cluster's id is the wrong mark: a restore changes it although the feed can go on, and `drop publications` keeps it although the feed cannot. Exporting everything unasked would leave the lost ids in each library that does not know to start over.
