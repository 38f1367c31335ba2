# `publish` waited for a machine that was gone

**Found by** an independent test of [the fix for needless edits](full-disks-make-publish-count-all-as-edited.md).

**How it showed.** The last copy of published records was on a dead node. The source was loaded again, but `publish` waited, and `cluster remove` refused the node. Only an empty node under its name helped.

**Cause.** No command could state that a disk will never return, and nothing else tells that from a slow restart.

**Fix.** `cluster remove NODE --gone` states it. It is refused for a node that is up. The node's copies stop counting, so the waiting run fails on a proven loss, and the same `publish` goes on without the records.

**Test.** `AbsentHolderIT`. It takes the place of a case of `ReferencesTest`, which wanted the plain removal to pass.

`entitiesOutOfReachAreNotReplaced` at first passed without its rule, as the moved file came back before the kill. The set-up now has the old holders lose the files first, and asserts that some are stranded.

**Not chosen.** That plain removal. The node may only be restarting, and it has the only copy of what `merged`, `find` and `revert` read. The last job pins the same files, too. Nor can `publish` go on by itself: it would count unchanged records as edited after each slow restart.

**Left.** As for any removal, 2F+1 nodes must stay up. If the tables of ids were on that disk alone, they are lost too, and `publish` fails and names the file.
