# A cut dump removes records if changes came since the last dump

**Found by** a tester of `sync`. **Open.**

**How it showed.** A dump had the ids 1 to 1000, and a change added 1001 to 1090. The next dump was cut after 1010, and removed 80 records. One that was cut after 920 did the like, once 1000 had been deleted.

**Cause.** A dump looks unfinished only if it lacks a live record that ended a file of the previous dump. Both had every such record.

**What was tried.** Commit 4bfa351de built a wider rule, `CutSigns`, which also watched where the dump's own files end. If one ended in a stored record that ended no file last time, the dump looked unfinished in two more cases:

- A later load had brought that record, and the dump lacked another that a later load had brought.
- A record that ended a file last time had been deleted.

A merge kept a dump's records in segments of their own, so compaction changed no verdict. The rule worked: both dumps above held what they lacked. A sound dump could meet these cases too, and its withdrawals then came one dump late.

**Why it is not fixed.** The wider rule was taken out again, because the rule for unfinished dumps is a fixed part of the interface. So is its converse: any other sound dump removes what it lacks at once.

| also not chosen | why |
| --- | --- |
| Count the ends of later loads. | A file of changes that ends in an update shows no cut. And a dump that merely lacks a change's last record would be held. |
| Hold if the record that is stored next is lacking. | A dump reuses stored rows, so their order is not the file's, and nobody could foresee the verdict. |
| Hold if the highest id is lacking. | It sees nothing where ids are random. |

**Test.** `HeldRecordsTest.soDoesOneThatIsCutAmongTheRecordsOfLaterLoads`, a known issue.
