# Four decisions checked the wrong state

**Found by** an independent test of the catalogue, and a reading of the page.

**How it showed.** `--forget` refused a dropped data set whose overrides were still listed. `--split` took a deleted record. *Compare* saved a decision after a new publication had changed a record. *Entity* could never split two records that were kept together.

**Cause.** Each kind of decision had its own checks.

**Fix.** Every decision needs live records and the publication that its sender saw. The entity of two records shows their decisions, which a split may then replace. The log entry of a `--forget` says that it applies to a dropped data set, so older entries replay as before.

**Test.** `OverridesTest`, `CatalogueChangesIT`, `CataloguerPageIT`.

**Cost.** A split asks the leader once for each source of its records. A comparison that was open during a publication must be reloaded.
