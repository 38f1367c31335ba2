# One missing dump stopped the night for every source

**Found by** an independent test of release 0.4.0.

**How it showed.** A missing file or an empty drop folder gave exit 2, and no source was loaded.

**Cause.** `load` checked all files before it sent any.

**Fix.** Such a fault is that source's own failure, as is an error while its file is read. With `--source-pattern`, an unusable folder whose path names no source still refuses the command, as any source could be incomplete.

**Test.** `CommandsIT.aMissingDumpCostsOnlyItsOwnSource`.
