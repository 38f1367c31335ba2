# `--out .` left the shell in a deleted folder

**Found by** an independent test of release 0.4.0, and for mount points by an independent test of the clients.

**How it showed.** The command exited 0, and `./entities.csv` did not exist. On a mount point it failed after all the work.

**Cause.** A finished folder is renamed over the empty one.

**Fix.** The working folder and mount points are refused at the start, with a folder inside as the suggestion. Moving files up one by one would break the promise that an output appears whole. Comparing file stores missed a bind mount, so a trial rename tells.

**Test.** `CommandsIT.theWorkingFolderIsNotReplaced`.
