# A compute node became a storage node by a forgotten option

**Found by** an independent test of storage and membership.

**How it showed.** Four compute nodes restarted without `--role`, took every copy of five files, and were switched off.

**Cause.** The option's default was `storage`, so its absence looked like a wish.

**Fix.** Without the option, a node has its folder's role.

**Test.** `NodeProcessTest`.

**Cost.** To make a storage node of a compute node takes `--role storage`.
