# A command acted on another cluster with the same credentials

**Found by** an independent test of release 0.4.0, twice.

**How it showed.** Two clusters were made from one credentials folder. While the second was down, `load` and `drop dataset` exited 0, and had acted on the first.

**Cause.** `cluster.yaml.nodes` held bare addresses, tied neither to a cluster nor to the file from which they were learned. Certificates belong to a role, so the other cluster passed the handshake.

**Fix.** Connection files, requests and answers name the cluster's id, and a node answers 421 to a request for another. A file without the id takes it from the first answer. The cache holds the id and the addresses that it came from, and is ignored if either differs. Operators' commands take nodes of another cluster for silent.

**Test.** `OtherClusterTest`, `AdminClientTest.passesOverAnotherClusterAndRefusesAnotherRelease`. They use the new header, so they do not compile against the old code. One case of `TransportTest` relied on a cache that outlived its addresses; it now keeps the addresses and silences the header instead.

**Cost.** A header each way. A copy of the connection file must be renewed after a cluster is created anew. A cache from 0.4.0 is ignored once.

Keeping the id in the cache alone was considered. It does not protect a fresh copy of the file, one of whose machines has moved to another cluster.
