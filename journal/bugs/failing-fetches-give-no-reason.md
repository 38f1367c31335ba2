# A run whose fetches kept failing waited without saying why

**Found by** a reading of the scheduler, which counts no fault for a failed fetch.

**Cause.** Only the timeline had the reason.

**Fix.** The status names the task and the node until that task succeeds.

**Not changed.** The run still keeps trying. Counting faults would let a cut link fail a job, and a failure of machines may only cost time.
For the same reason a run waits for a file whose holders are all down. The read fails once they are removed from the cluster.

**Test.** `SchedulerTest.aRunSaysWhyItWaitsWhileFetchesFailAndGoesOnAfterwards`.
