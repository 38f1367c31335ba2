# A load from a pipe failed once its `--rejects` file existed

**Found by** an independent test of release 0.4.0.

**How it showed.** The second night exited 2 with "-: no such file or folder".

**Cause.** The guard against overwriting an input took `-` for a path.

**Fix.** The guard, now in `SideTable`, compares with standard input, and passes over what does not exist.

**Test.** `CommandsIT.rejectsOfAPipeAreAddedToTheLog`.
