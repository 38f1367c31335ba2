# A job's progress stood at 0.97 with 22% of its pairs done

**Found by** an independent test with a block of 50,000 long texts, once. That job was not run again.

**Cause,** by the code. The report summed the estimated cost of all stages, the finished analysis included. The status left that out, but trusted the estimates too.

**Fix.** Both now give the share of the current phase, and while pairs are scored, no more than their share.

**Test.** `ReportTest`.
