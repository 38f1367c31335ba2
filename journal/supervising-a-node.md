# Supervising a node

**Problem.** A node could fall silent and stay so, while its process ran and said nothing. An `Error` ended a background loop for good, a full log pipe stopped the leader, and one of 110 starved local nodes went mute for a reason that no log showed.

**Decision.** `Supervisor` knows the work that a node cannot do without. `NodeWatchdog` writes all threads to `threads.txt` in the data folder and exits 3, if some of it has ended or has stood still for five minutes.

| work | ends the node if |
| --- | --- |
| Any loop of `Retry`, and any duty of the leader | a class cannot be loaded, which lasts. Other errors are logged, and the step is tried again. |
| The acceptor, the timer of calls, a gateway's channel, the poller, the log | it throws |
| Heartbeats, the search for the leader, the poller's lock, the timer of calls | it stands still |
| The log writer's entry, and the stop of a Raft server | it does not end |
| The scheduler of virtual threads | no new thread gets to run |

Time is counted in ticks of 5 s. A tick that comes a second late does not count, so a paused or starved process does not take its own pause for a hang. The count starts again while the node's disk has a fault, or a voter's does. A restart mends no disk, and shared storage that stalls would otherwise end every node at once.

For that rule the disk's probe runs on a platform thread. On a virtual one, carriers in a deadlock would have looked like a stalled disk, and excused themselves.

**Options that lost.**

| option | why |
| --- | --- |
| A limit of seconds | The others already go on without a silent node after 6 to 9 s. An early exit gains little, and a wrong one can take all nodes. |
| A platform thread and a connection for heartbeats | A node whose carriers all hang serves nothing, but would count as up. Heartbeats take the path of all calls, and only their wait has a limit of its own. |
| Ending the node on any `Error` in a loop | A stack overflow that the state causes would end each leader in turn. |
| Logback's `AsyncAppender` | It bounds events and not bytes, ends on an `Error`, and misses what libraries write to standard error. `NodeLog` replaces the stream. |
| Sending each call's deadline, and interrupting its handler | A call's limit is on silence, not on its length. An interrupt closes any file that the handler is writing. Instead a call must arrive without a silence of 30 s, and `TransferTurn` cuts off a silent caller for whom another waits. |
| A mark on every call that may be repeated | Callers repeat nearly all calls themselves. The two that are not safe are marked `once()`. |

**On real nodes.** For 330 s, one of six nodes was paused, one had a stalled disk, and the heartbeats of a third hung in a system call. Only the third ended, and its dump showed that call.

**The silent node.** It did not show again. Twice, 56 nodes of 384m were started at once on four cores. All were up after 325 s and 119 s, and still minutes later, and none ended itself. A job of 20,000 records had not ended after 200 s in the first run, and took 242 s in the second. The cause stays unknown.

**Not covered.** A deadlock inside Ratis's log lock looks like a hanging sync: the node counts as down, but does not end. An appender to a file in the operator's own Logback configuration can still block.
