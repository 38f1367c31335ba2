# A revert during the nightly export left a lasting gap

**Found by** an independent test of the catalogue.

**How it showed.** All nights exited 0, but a library that applied every folder lacked 10 of its 31 ids.

**Cause.** The script named the folder after its own publication, while `merged` and `changes` read the latest.

**Fix.** `published`, `changes` and `merged` take `--publication`, and the script gives it.

**Test.** `NightlyFeedIT` applies each folder as a library would, and compares with `published` and `merged`.

**Cost.** If two more publications follow before the export begins, that night fails. The next one covers it.
