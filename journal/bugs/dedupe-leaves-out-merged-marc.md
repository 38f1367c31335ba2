# One long note cost `dedupe` all its merged records

**Found by** an independent test of the catalogue.

**How it showed.** With one 505 of 13 KB, `dedupe` warned and wrote no `merged.mrc`.

**Cause.** Only `merged` had a way to repeat a field that ISO 2709 cannot hold.

**Fix.** `dedupe` adapts such fields if all records have originals. Tables among MARC files are still refused, as adapting those loses fields.

**Test.** `DedupeSourcesTest`.

**Cost.** None.
