# Two exports that one program read stood still for ten minutes

**Found by** an independent test of the commands in pipes.

**How it showed.** On small nodes, `cat <(evenmatch pairs A) <(evenmatch pairs B)` gave no byte until the idle time-out.

**Cause.** An export kept its turn while nobody read it, and one command could take all turns of a cluster.

**Fix.** The cut described here was [later replaced](steady-reader-is-cut-off.md) for exports. `RunningRequest` cuts off a request whose caller has stood still for 5 s while another waits for its share. The client resumes at the same byte, as after any break, and needed no change. The layout lets one command take at most half of a node's turns.

**Test.** `RunningRequestTest.exportsThatNobodyReadsGiveWayAndAreResumed`. By hand, `paste` read three exports of 2.9 million rows in step from three `512m` nodes.

**Cost.** A paused `curl` can lose its connection, and must then resume. A resumed part is made again from its start. A node with under 192 MiB of heap a thread serves one command fewer parts at once.
