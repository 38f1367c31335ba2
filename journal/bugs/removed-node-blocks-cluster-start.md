# A local node that was removed through a copy of the connection file made `cluster start` fail

**Found by** an independent test of the operator's tools.

**How it showed.** `start` and `restart` exited 3, as that node stopped, and a second `remove` did not know it.

**Cause.** Only `remove` took the node off the local list, and only if it knew the cluster's folder and ran to its end.

**Fix.** A start takes a node off the list that has stopped because it was removed. Its folder stays. A later test saw `--nodes` then leave one node too few, so the start adds one.

**Test.** `MembershipIT.startForgetsANodeThatWasRemovedFromElsewhere`.

With two removed nodes, the start still exited 3 if the second stopped after the first had been taken off: it looked only among the nodes that its last attempt had started. It now looks among all (`MembershipIT.startForgetsTwoRemovedNodesThatStopInTurn`, which failed before).
