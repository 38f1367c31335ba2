# A replaced machine took its name back

**Found by** an independent test of storage and membership.

**How it showed.** The old machine booted again, waited, and took the name and the vote when its successor paused. A removed node could return likewise, through an earlier folder.

**Cause.** A replaced folder drew a new node id, and so passed for a new folder.

**Fix.** The leader allows a new id only at the successor's address or under another, free name (`MemberTable.departure`). Otherwise the node exits 2.

**Test.** `MembershipTrackerTest.replacedMachineDoesNotTakeItsNameBack`, `earlierFolderOfARemovedNodeNeedsAnotherName`.

**Cost.** One entry in the state for each replaced node.

Refusing such a folder for good was rejected, because it may hold a file's last copy.

The first version did so all the same once a successor was removed. A test of the fix removed an empty stand-in, and the repaired machine was told to empty the last copies.
