# `--rejects /dev/stderr` replaced the log that the shell appended to

**Found by** an independent test of release 0.4.0.

**How it showed.** The log held only the rejects, and all later output went to an unlinked file.

**Cause.** The name led to a regular file, which was replaced by a rename like any other.

**Fix.** `OpenOutputs` knows every name of a descriptor, and any file that is the command's own standard output or error. Those are written in place.

**Test.** `CommandsIT.rejectsOfAPipeAreAddedToTheLog`.
