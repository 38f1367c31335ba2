# Voters with two empty disks and swapped addresses do not restart by themselves (open)

**Found by** an independent test of the fixes to swapped addresses.

**How it showed.** All five ran, and the status said that two did not answer. `cluster recover` brought everything back.

**Cause.** An empty node counts only for the voter of its own name, and a node with that voter's log had claimed it.

**Fix.** None. An empty node cannot show whose disk it replaces, and the two voters might be running elsewhere with later entries.

**Test.** `RecoveryQuorumTest.twoEmptyNodesAmongSwappedOnesCountAsWiped`, a known issue.
