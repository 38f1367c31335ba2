# Voters that got each other's addresses counted as damaged, and the cluster stayed down

**Found by** an independent test of membership and recovery.

**How it showed.** Five nodes with default names were stopped, and three came back with intact folders at each other's addresses. No leader appeared: "2 of 5 voters answer with their log".

**Cause.** A default name follows the address, and two places took a name for an identity.

- `RecoveryQuorum` matched a node to the voter of its name, and looked at its logs only if no voter had that name.
- `MemberTable.join` let a known member that took another's name replace that member. Its copies stopped counting until it had joined again under a new id. This half was found by reading, and reproduced in a unit test.

**Fix.** A node answers for the voter whose log it has; its name decides only if that settles nothing. An absent voter whose name is taken is left out of the next generation. The new command `AdmitMember` renames the other member to `NAME-ID` instead of replacing it. `JoinMember` replays as before.

**Tests.** `RecoveryQuorumTest.votersWithEachOthersNamesAreKnownByTheirLogs` and `MembershipTrackerTest.memberThatTakesAnothersNameLeavesItAMember`. `nodeCountsForOneVoterAndVoterForOneNode` expected the wrong match, and now expects the right one.

**Cost.** One more command in format 5. A displaced member that never returns stays listed until it is removed. An empty folder still replaces the member of its name, even if that member's disk has only moved and has yet to join.
