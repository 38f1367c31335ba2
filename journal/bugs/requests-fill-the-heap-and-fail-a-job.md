# Loads and exports of long records fill a small heap, and a job that fits fails

**Found by** an independent test of the fixes for tasks' memory. It is older than those.

**How it showed.** On a node of `384m` with 16 threads, two jobs ran beside three loads and two exports of records of up to 500 KB. A job failed for lack of memory. The jobs commit alone, and the whole mix passes at `512m`.

**Cause.** It was not isolated. Probably the requests take more than they reserve. A task's four tries count whenever no other *task* runs beside it.

**Still open.** No fix was built. Not counting a try beside a load or an export would let a task that can never fit fill the heap again and again, and each full heap ends the node's requests.

**Test.** `SmallerWorkersTest.aRunOutlastsAnExportThatKeepsFillingTheHeap` is a known issue. It pretends the full heap, so it shows only the counting.
