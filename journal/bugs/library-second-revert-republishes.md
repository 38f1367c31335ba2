# The library's second revert published the bad night again

**Found by** an independent test of the clients.

**How it showed.** Two calls of `revert()` ended where they had begun.

**Cause.** The guard was a separate method, which only the cluster called.

**Fix.** `Catalogue.revert` applies it, and the library has `revert(N)`. The library also lacked the refusal of a publication that waited during a revert, and now has it.

**Test.** `EngineCatalogueTest`.
