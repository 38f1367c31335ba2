# One lost node failed a job with `rarer_than` on nodes of unequal memory

**Found by** an independent test of the promises under faults.

**How it showed.** A compute node of 400 MiB was killed while values were counted, beside nodes of 512 MiB. The job failed.

**Cause.** `SendValues` passed on its sums whenever its table was full, and the table's size followed the node's memory. So the repeated task wrote other partitions, which the scheduler refuses.

**Fix.** The flow chooses that size once, by the smallest worker.

**Test.** `SendValuesTest`.

**Elsewhere.** The other tasks that use `memory()` were only read, not tried on unequal nodes.
