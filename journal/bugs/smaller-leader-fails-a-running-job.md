# A smaller leader failed a job that was scoring

**Found by** a tester.

**How it showed.** A leader of `2g` restarted during a job on a block of 11 million records. Its successor of `384m` failed the job: "too many to plan".

**Cause.** Each replay compared the tiles with the heap of its own leader.

**Fix.** `RunPlan` compares them with the smallest storage node's heap, and logs that heap. If a smaller node joins later and comes to lead, the job waits for another leader, and says so.

**Test.** `LargePlansTest`.

**Cost.** A job that only the larger storage nodes could plan is refused before it scores. A plan of over 56 MiB takes one more log entry.
