# A voter that ran as root did not vote again on an ext4 that root had filled

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** After a restart it freed its ballast, and was still stopped each time that it was recruited.

**Cause.** A recruit stops if under 64 KiB are usable. The freed blocks were among those that ext4 keeps for root, which never count as usable.

**Fix.** If only such blocks are left, the recruit tries to write that much (`DiskSpace.takes`). Going by the user's name would be wrong in a container, and for a user whom `tune2fs -u` names.

**Test.** `DiskSpaceTest.blocksThatDoNotCountAsFreeAreRoomIfTheyCanBeWritten`, which fails without the trial. A run on a loop device failed before, and passes.

**Left.** The kernel gives no block to any other user until root's share is free again. For such a node it is [a disk that is kept full](election-on-a-disk-kept-full.md).
