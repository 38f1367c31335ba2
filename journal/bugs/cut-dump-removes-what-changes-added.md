# A cut dump removes records if changes came since the last dump

**Found by** a tester of `sync`. **Open.**

**How it showed.** A dump had the ids 1 to 1000, and a change added 1001 to 1090. The next dump was cut after 1010, and removed 80 records. One that was cut after 920 did the like, once 1000 had been deleted.

**Cause.** A dump looks unfinished only if it lacks a live record that ended a file of the previous dump. Both had every such record.

**Why it is not fixed.** That rule is the documented one, and so is its converse: any other sound dump removes what it lacks at once.
Counting the ends of later loads would hold the withdrawals of every dump that lacks the last record of any file of changes, and compaction would have to keep those ends. It needs a decision on the rule, and no code was tried.

**Test.** `HeldRecordsTest.soDoesOneThatIsCutAmongTheRecordsOfLaterLoads`, a known issue.
