# An internal error in one dump stopped all other sources

**Found by** an independent test of the clients.

**How it showed.** The JSON number `100e2147483647` in one of twelve files gave "saved 0 of 12", exit 3, and blamed another file.

**Cause.** The reader overflowed before it checked the number's size. The client took every failure but bad input for an unavailable cluster.

**Fix.** The reader rejects the number. Only "not now" stops the other sources: after any other failure a bundle's sources go alone, and the exit code is never 2.

**Test.** `SourceLoadsTest`.
