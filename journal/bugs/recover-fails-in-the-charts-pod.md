# `cluster recover` failed on a read-only connection file

**Found by** a tester of release 0.8.0.

**How it showed.** In the chart's pods, `--force` made the recovery and then exited 1, without the new id. `--discard` never got as far as freeing files.

**Cause.** The command wrote the id into the connection file before its remaining steps, and a failed write ended it.

**Fix.** `ConnectionFiles` reports a file that it cannot write, with the new id, and the recovery goes on. It also passes over a file beside the given one that it cannot read.

**Test.** `ClusterRecoverCommandTest`.

**Cost.** None.
