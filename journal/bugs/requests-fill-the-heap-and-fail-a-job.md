# Loads and exports of long records fill a small heap, and a job that fits fails

**Found by** an independent test of the fixes for tasks' memory. It is older than those.

**How it showed.** On a node of `384m` with 16 threads, two jobs ran beside three loads and two exports of records of up to 500 KB. A job failed for lack of memory. The jobs commit alone, and the whole mix passes at `512m`.

**Cause.** It was not isolated. Probably the requests take more than they reserve. A task's four tries count whenever no other *task* runs beside it.

**Fix.** A try that ran out beside a load or an export does not count, up to twelve times for a run on a node. The full heap has ended those requests, and the node then begins no new ones for 10 s.
So the next try runs by itself, and a task that can never fit still fails soon.

**Test.** `SmallerWorkersTest.aRunOutlastsAnExportThatKeepsFillingTheHeap` and `PausedRequestsTest`. The first pretends the full heap, and the mix that showed the bug was not run again.

**Cost.** After such a try, loads and exports on that node wait for up to 10 s.
