# The limit on comparisons was lifted although no worker had failed

**Found by** a reading of the documents and reports of release 0.4.0.

**How it showed.** In simulated time, a helper did 19 tasks where its share was 10, while another worker was in a long task without pairs. It was not shown on real nodes.

**Cause.** The limit gives way for the tasks of a stuck worker. Progress meant scored pairs or an ended task, so 15 s of counting, or of another run's entities, passed for stuck.

**Fix.** Each attempt reports a pulse, which changes whenever its task checks in. The limit now gives way only after a worker has gone down, left, failed a task or stood still for 15 s.

**Test.** `ComparisonQuotaTest.aWorkerInALongTaskWithoutPairsIsNotStuck`.

**Cost.** A worker's report has one more number for each attempt. A job waits for a very slow worker's share where it used to break the limit.

**Left.** The three reports of over 1.25 on 250 machines predate release 0.3.0, and were not repeated.
