# `nightly.sh` went on after any failure of `load` that exits 1

**Found by** a comparison of the documents with the code.

**How it showed.** After a fault of the command itself, the script still ran the job, replaced the entities and dropped old jobs.

**Cause.** It took exit code 1 to mean that some dumps were refused, but that is also the code for anything else.

**Fix.** It goes on only if `load --json` has listed a source that was not saved.

**Test.** `NightlyScriptTest`.

**Cost.** None.
