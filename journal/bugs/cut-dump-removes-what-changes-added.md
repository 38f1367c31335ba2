# A cut dump removed records if changes came since the last dump

**Found by** a tester of `sync`.

**How it showed.** A dump had the ids 1 to 1000, and a change added 1001 to 1090. The next dump was cut after 1010, and removed 80 records. One that was cut after 920 did the like, once 1000 had been deleted.

**Cause.** A dump looked unfinished only if it lacked a live record that ended a file of the previous dump. Both had every such record.

**Fix.** `CutSigns` also watches where the dump's own files end. If one ends in a stored record that ended no file last time, the dump looks unfinished in two more cases:

- A later load brought that record, and the dump lacks another that a later load brought.
- A record that ended a file last time has been deleted.

A merge keeps a dump's records in segments of their own and notes how many those are, so compaction changes no verdict.

**Test.** `HeldRecordsTest.aDumpThatIsCutAmongTheRecordsOfLaterLoadsHoldsTheRest`, `soDoesOneThatIsCutAfterItsLastRecordWasDeleted`, and the model of `anyHistoryFollowsTheTable`.

**Cost.** A sound dump can meet these cases, and its withdrawals then come one dump late. Each record that a dump meets is looked up in two small sets.

| not chosen | why |
| --- | --- |
| Count the ends of later loads. | A file of changes that ends in an update shows no cut. And a dump that merely lacks a change's last record would be held. |
| Hold if the record that is stored next is lacking. | A dump reuses stored rows, so their order is not the file's, and nobody could foresee the verdict. |
| Hold if the highest id is lacking. | It sees nothing where ids are random. |

A dump that ends exactly where the previous one did still removes all that was added since. It has the bytes of a sound dump.
