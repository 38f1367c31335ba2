# A job that waited for something else between two full disks failed at the second

**Found by** reading the code, and reproduced in simulated time only.

**How it showed.** Disks were full for 3 s, the workers were paused for five minutes, and the first refusal after that failed the job: "found no more room for 60 s".

**Cause.** `DiskStall` measured from the first refusal, whatever happened afterwards.

**Fix.** It adds up the times between refusals, each up to 15 s. Starting again after a long gap was rejected: a job whose long tasks never fit would never end.

**Tests.** `DiskStallTest.waitingForSomethingElseIsNoStall` and `longTasksThatNeverFitStillEndTheRun`.

**Cost.** A job whose tasks take more than 15 s to meet a full disk fails after up to five rounds of them instead of two.
