# No leader is elected while another program takes every freed byte

Open. `benchmarks/full-disks.sh` showed it. Nothing is lost, and the election succeeds once that program stops.

**Cause.** Ratis stores a vote in a new file and renames it. A voter frees its ballast for that, and the other program takes it first.

**Not fixed.** A second ballast [was tried](../full-disks.md) and lost the same race. Votes, snapshots and new logs would all have to reuse files.

**Test.** `FollowerTest.votesOnADiskThatHasNoBlockForANewFile` is expected to fail.
