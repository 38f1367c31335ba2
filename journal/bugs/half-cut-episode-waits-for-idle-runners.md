# The harness reported a stuck cluster when none of its clients had started a job

Found by the harness twice under `large_packets`: once [with the grid forced](../few-peers.md), and again with seed 1102 and a limit of 25 s.

**Cause.** The episode waited for a runner to start a job and see it commit. In the first run, the only runner's job did not count.
In the second, all three runners were waiting for older jobs, and then read their pairs, which took 9 to 27 s on overloaded cores.
No job was started in those 25 s. The cluster had a new leader after 7 s, showed the node down after 9, and committed four jobs after 15 to 22 s.

**Fix.** The test was wrong. It now starts a job of its own with the fault, and that job must commit within the same limit. No other job can stand in for it any more.
A reviewer saw that this no longer noticed older jobs that hang during the episode, so those must now end within the limit too.

**Test.** `FaultHarnessIT.jobsCommitBehindHalfCutLinks` and `BadDisksIT` use it.

The stale voter of seed 306 was not tried again. [The patch](../patching-ratis.md) removes its likely causes, and `RaftFaultsIT` checks every voter's list.
