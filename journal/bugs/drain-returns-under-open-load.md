# A load was confirmed with its copies on nodes whose drain had returned

Independent tests of the operator's tools and of the core (`load-confirmed-on-drained-nodes`) drained nodes during a load, and switched them off just after it.
Confirmed records were then on no running node.

**Cause.** A drain counts the files in the table, and a load's files enter it when it is confirmed. There, draining holders counted like any other.

**Fix.** Before a confirmation, draining holders serve as sources but do not count. As a node's view can be stale, the log decides: a drain ends
with `FinishDrain`, after which no new file and no trim counts that node, and then counts the files once more. It is a new command because
older logs must replay as before.

**Test.** `DrainTest`.

**Cost.** A load that overlaps a drain copies those files before it is confirmed, not after.
