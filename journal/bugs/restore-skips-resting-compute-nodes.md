# `cluster restore --dir` skipped resting compute nodes

**Found by** an independent test of the operator's tools.

**How it showed.** After the restore, `cluster start --compute 1` exited 3, as that folder had the old id.

**Cause.** The command restored the nodes that would start.

**Fix.** It restores the resting ones too.

**Test.** `ComputeNodesIT`.

**Cost.** None.
