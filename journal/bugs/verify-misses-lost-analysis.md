# `verify` called a job sound that no backup could take

**Found by** an independent test of the operator's tools.

**How it showed.** Every copy of a job's analysis was lost. `verify` exited 0, and `backup` failed until the job was dropped.

**Cause.** `verify` checked only the files in the manifest.

**Fix.** It also has the copies checked of all that the job keeps for later jobs, and exits 1 if one of those files has none.

**Test.** `AbsentHolderIT.aJobWhoseAnalysisIsLostIsNotSound`.

**Cost.** The holders read those files too.
