# A test must fail when what it claims did not happen

A fallback, a fault that was never drawn and a loose limit all leave a test green. Make the test demand the event itself.

Entries:
[ci-ran-few-of-the-faults](../ci-ran-few-of-the-faults.md),
[commit-loops-on-a-struck-copy](../commit-loops-on-a-struck-copy.md),
[full-job-hides-internal-errors](../full-job-hides-internal-errors.md),
[job-cut-for-compute-nodes-fails-on-storage-nodes](../job-cut-for-compute-nodes-fails-on-storage-nodes.md),
[leader-cut-from-two-nodes-stops-writes](../leader-cut-from-two-nodes-stops-writes.md),
[requests-fill-the-heap-and-fail-a-job](../requests-fill-the-heap-and-fail-a-job.md),
[waiting-tasks-hold-unreserved-memory](../waiting-tasks-hold-unreserved-memory.md),
[tests-that-failed-by-chance](../tests-that-failed-by-chance.md),
[raft-test-meets-a-renamed-segment](../raft-test-meets-a-renamed-segment.md).
