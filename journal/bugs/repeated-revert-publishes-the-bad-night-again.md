# Two reverts published the bad night again

**Found by** an independent test of the catalogue.

**How it showed.** Two people ran `revert` at once. Both exited 0, and the second took back the first.

**Cause.** A revert did not say what it meant to take back, and an overtaken one was repeated on the newer catalogue.

**Fix.** `revert DATASET N` needs N to be the latest. Without N, the command sends the latest that it saw, and a revert of a revert is refused. `publish` sends the same, and is refused if a revert or a drop came between.

A publish that only crosses another publish goes on, under all guards. Refusing it would let a late older night stop the newer one.

**Test.** `CatalogueChangesIT`. The fault harness names what it reverts, and checks that.

**Cost.** A revert of a revert needs its number.
