# A copy that kept one voter's address did not count as moved

**Found by** a reading of [the fix for restored copies](restored-copy-acts-on-the-original.md).

**Cause.** A start counted as a move only if no voter answered at its old address. Such a copy called its original's other addresses, and the original's nodes followed it.

**Fix.** It is a move if most of the voters that answer have new addresses.

**Test.** `RecoveryQuorumTest.copyThatKeepsFewAddressesOfItsOriginalHasMoved`.

**Cost.** If most voters change their addresses at once, the other nodes need a seed that is still right.

**What cannot be fixed.** If the original runs while the copy first starts, its leader calls the kept address. It finds its own member there, with an old disk, and must take it back, as it would after a rollback.
The copy's other nodes have that one as a seed. Only new credentials keep the two apart then.
