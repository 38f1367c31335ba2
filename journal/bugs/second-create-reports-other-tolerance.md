# A refused `cluster create` reported success, or overwrote the connection files

**Found by** an independent test of the operator's tools.

**How it showed.** Two commands with different `--tolerate` waited for the same seeds, and both said "The cluster is created". With one credentials folder, one could fail on the other's `cluster.yaml.new`. A command that was refused because its seeds were workers of a cluster had already replaced `cluster.yaml`.

**Cause.** A refusal counted as a lost answer whenever the seeds had been empty and now held logs, no matter whose. The connection files were written before the request, in case the command was cut off.

**Fix.** The command chooses the cluster's id, and takes a refusal for a lost answer only if a majority holds logs of that id. Existing connection files are replaced only after the creation. Each draft has a name of its own.

**Test.** `ClusterCreateCommandTest`. The seed in `AdminClientTest` now reports the id that it was given.

**Cost.** The request has a new member. A command that is cut off just as the cluster is created leaves an earlier cluster's connection files in place. The new nodes refuse those until their `cluster` line is deleted.
