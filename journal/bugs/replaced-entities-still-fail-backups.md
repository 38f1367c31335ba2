# Lost entities failed every backup after they were computed again

**Found by** an independent test of the fixes.

**How it showed.** `entities` gave all rows again, yet `backup` exited 1 and the cluster never counted as healed.

**Cause.** The lost run stayed, as the key of its replacement named it.

**Fix.** One log entry, `ReplaceChild`, drops the lost run and starts the new one under the same key. A publishing run's key names its entities, so none is shared across the loss.

**Test.** `CatalogueChangesIT`.

**Cost.** A new kind of log entry.
