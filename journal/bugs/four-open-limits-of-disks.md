# Four open bugs of disks and recoveries

**Found by** testers' readings. Each has a test that is expected to fail, and none has a fix yet.

| bug | cause | what stands in the way | test |
| --- | --- | --- | --- |
| `cluster remove` does not move the files that only a lost history lists. | They are garbage to the state, which knows no holders of garbage. | Moving them needs a second table of holders. A refusal would make each removal after a recovery wait for `--discard`. | `LostHistoriesTest.aDrainWaitsForTheFilesThatOnlyALostHistoryLists` |
| A cold restore starts from the one folder that was not put back. | The longest log wins. | Sound backups have logs of different lengths too, and a folder has no note of its backup. | `RecoveryQuorumTest.aRestoreDoesNotStartFromTheOneFolderThatWasNotPutBack` |
| A restarted voter waits while another program takes every freed byte. | Its new log needs new files, and the ballast only frees room for them. | Ratis makes those files itself, so each would need a reserved file and a patch. | `BallastTest.anotherProgramCannotTakeTheRoomOfANewLog` |
| Seven kept jobs of a tiny data set take over five full ones, or 85 kB. | Each job has up to 5 kB of manifest and counts. | [The earliest fold](ci-ran-few-of-the-faults.md) did not suffice. Manifests as differences would be a new format. | `ParentsTest.sevenJobsOfATinyDataSetTakeThreeFullOnesAtMost` |
