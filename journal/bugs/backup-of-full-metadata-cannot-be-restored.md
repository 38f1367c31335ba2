# An equal cluster refuses the backup of a full one (open)

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refuses additions only once it is over its limit, and a restore refused any state over that limit.

**Fix.** None yet, so such a backup needs nodes with more memory. A decoded state shares its files' names, and its batches' lists have no spare room.

**Test.** `StateSizeTest.aFullStateIsWithinWhatARestoreTakes`, a known issue.

**Cost.** None.

A higher limit for restores turned the refusal into a node without heap. The 32 MiB decoded to 57 MiB, beside some 45 MiB that a node of 384 MiB holds anyway. With the shared names, one restore passed, and in the next the node stopped answering. So the higher limit was taken back.
