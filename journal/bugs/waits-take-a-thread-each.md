# Each waiting request took a thread, far past the node's memory

**Found by** a reading of the API's code, and then shown.

**How it showed.** 3,000 waits for a job took a `512m` node to 3,100 threads and 680 MB, and to 800 MB when they ended.

**Cause.** `ApiHandler` started a thread of the system for every request.

**Fix.** Waits for a job, health checks and other *light* routes run on virtual threads. All others take turns on one thread for each MiB of heap.

**Test.** `RunningRequestTest.requestsBeyondTheThreadsWaitAndLightOnesPass`.

**Cost.** The same waits now take that node to 100 threads and 530 MB, as connections are still not counted. With all threads taken, a look-up waits behind loads and exports.

Refusing the excess would turn away a night's loads. Virtual threads for everything would let parsing delay the heartbeats.
