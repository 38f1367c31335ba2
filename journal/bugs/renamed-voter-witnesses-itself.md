# A voter under a new name let the voters start without their members

**Found by** a reading of the fix for [swapped addresses](swapped-addresses.md).

**How it showed.** In a test, one of three voters restarted on a new address, and so with a new default name. They started at once, though more members were silent than the cluster can lose. From old logs, they would have [served an old state](lone-former-voters-serve-old-state.md).

**Cause.** `MemberRoll` knew voters by name, and took that one for a node that does not vote.

**Fix.** A node also goes by the name of the voter whose log it has. So it is neither a witness nor missed.

**Test.** `MovedClusterIT.voterUnderANewNameIsNoWitnessOfTheOtherMembers`, which failed before.
