# A refused listing let any file's name become a source

**Found by** a reading of the fix for renamed dumps.

**How it showed.** If the data set's listing was refused as bad input, `load --source-per-file` went on as if there were no sources.

**Cause.** That refusal was taken for the sign of a library's credential, which may not list.

**Fix.** The certificate says whether it is a library's. Any other refusal of the listing refuses the load.

**Test.** `SourceLoadsTest.onlyAMissingDataSetHasNoSources`.

**Cost.** None.

**What I rejected.** Moving the guard to the nodes. Only the command line makes names of files; every other caller states its source. And a node cannot tell a renamed file from the second of a new data set's 4,000.
