# One field named `id` made `find id=` miss every record

**Found by** an independent test of the catalogue.

**How it showed.** After one source loaded such a field under `--id barcode`, a search by id gave no row for any source.

**Cause.** The field took precedence over the record's id.

**Fix.** A term names a column of the answer: `id` is the record's id, and `_id` the field.

**Test.** `EngineSearchTest`.
