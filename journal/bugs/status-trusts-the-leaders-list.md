# `cluster status` judged nodes that it had not asked

It asks only seeds and voters. A review noted that `--wait` so passes just after another node stops, before the leader has noticed.
An independent test of the operator's tools saw it show running nodes as down while there was no leader (`leaderless-status-shows-live-nodes-down`).

**Fix.** It asks every member before `--wait` passes, and whenever there is no leader.

**Test.** `AdminClientTest.aReportOfAllFindsAStoppedWorkerThatOthersStillListAsUp`.

**Cost.** One call to each member in those two cases. A member that the operator's machine cannot reach now keeps `--wait` waiting.
