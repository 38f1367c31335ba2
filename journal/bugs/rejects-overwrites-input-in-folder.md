# `--rejects` replaced an input file inside a folder

**Found by** an independent test of release 0.4.0.

**How it showed.** `load catalog dump --rejects dump/books.csv` exited 0, and the file held only the rejects' header.

**Cause.** The guard compared the arguments before folders were expanded. `preview --matrix` had none.

**Fix.** `SideTable` takes the command's inputs, and compares with their files and with standard input.

**Test.** `CommandsIT.noOutputReplacesAnInput`.
