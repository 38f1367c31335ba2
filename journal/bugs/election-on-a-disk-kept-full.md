# No leader is elected while another program takes every freed byte

`benchmarks/full-disks.sh` showed it. Nothing is lost, and the election succeeds once that program stops.

**Cause.** Ratis stores a vote in a new file and renames it. A voter frees its ballast for that, and the other program takes it first. A second ballast [was tried](../full-disks.md) and lost the same race.

**Fix.** No server ever starts on an old log, so nothing reads that file again. On a full disk, the vote now stays in memory.

**Test.** `FollowerTest.votesOnADiskThatHasNoBlockForANewFile`.

**Cost.** One more patched class of Ratis.

A second election still waited, until [a later fix](second-election-on-a-disk-kept-full.md).
