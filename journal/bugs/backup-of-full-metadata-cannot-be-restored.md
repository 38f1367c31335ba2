# An equal cluster refused the backup of a full one

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refuses additions only once it is over its limit, and a restore refused any state over that limit.

**Fix.** A restore takes up to one and a half times the limit.

**Test.** None in the project, as filling a cluster takes minutes.

**Cost.** Such a cluster refuses loads until something is dropped, as its original did.
