# A restored copy told the original's libraries that they were revoked

**Found by** an independent test of operations.

**How it showed.** Six of a library's ten loads exited 2 when a drill used a former node's address.

**Cause.** The node looked the credential up before it checked which cluster the caller meant, and 403 is final.

**Fix.** The cluster is checked first, so the client gets 421 and moves on.

**Test.** `SharedNodeIT.aLibraryOfAnotherClusterIsSentOn`.

**Cost.** The refusal tells the cluster's id to a certificate that is not registered.
