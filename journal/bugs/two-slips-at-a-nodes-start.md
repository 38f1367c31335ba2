# Two slips at a node's start

**Found by** a tester, and by the [faults on files](../faults-on-files.md).

**How they showed.** A node exited 1, not 3, when a sync of `store/` found no room. A restarted voter logged a `NullPointerException` for an early call.

**Causes.** The store passed the error on without a kind. The leader's calls were served before the node's part in Raft existed.

**Fixes.** The error is "not now", and the calls are served later.

**Test.** `ReplicaDiskTest.aDiskThatFailsAtTheStartMayWorkAtTheNext`. The order of the two constructors has none.

**Cost.** None.
