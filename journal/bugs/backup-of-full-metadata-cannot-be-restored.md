# An equal cluster refused the backup of a full one

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refuses additions only once it is over its limit, and a restore refused any state over that limit.

**Fix.** A restore takes an eighth more than the limit. A decoded state shares its files' names, and its batches' lists have no spare room.

**Test.** None in the project, as filling a cluster takes minutes.

**Cost.** Such a cluster refuses loads until something is dropped, as its original did.

The higher limit alone turned the refusal into a node without heap. The 32 MiB decoded to 57 MiB, beside some 45 MiB that a node of 384 MiB holds anyway. The restore now fits on such a node, but only just.
