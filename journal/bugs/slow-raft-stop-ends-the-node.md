# A Raft server that was slow to stop ended its node

**Found by** a run on 500 machines.

**How it showed.** A node that gave up its vote halted after 30 s. No stack was kept, so the cause in that run is not known.

**Cause.** Two causes were reproduced. Ratis first applies all committed entries, which a stalled disk or a busy machine can hold up for any time. And if applying fails meanwhile, Ratis's updater asks the closing server to close, which does nothing, and then spins for ever.

**Fix.** The patch of Ratis ends the updater in that case. A slow stop no longer halts the node: the node refuses all calls about its vote until the server has stopped, and does its other work. The stop has a platform thread, so it does not queue behind calls.

**Test.** `StoppingTest`, which hung, and `SlowReplayTest.aSlowStopHoldsUpTheVoteButNotTheProcess`, whose JVM halted.

**Later.** A stop that fails is tried again by itself. One that has not succeeded after five minutes on a working disk [ends the node](../supervising-a-node.md), with a dump of its threads (`SlowReplayTest.aStopIsWatchedUntilItHasSucceeded`).

A handler that waits for a write of the closed log was suspected too, but that wait has a time-out.
