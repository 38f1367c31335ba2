# After one start with a fast clock, a restore gave ids twice

**Found by** a tester of release 0.7.0.

**How it showed.** A node booted once with its clock a day ahead. After a later cold restore, a job id repeated, and a lasting id named another book.

**Cause.** Numbers only rose to the clock, so nothing was skipped until the clock had caught up. Positions, publication numbers and the bounds of lost histories rested on the same assumption.

**Fix.** Numbers [skip by random steps](../ids-without-clocks.md) (`IdGaps`). A catalogue also notices a restore that leaves the cluster's id as it was.

**Test.** `ForcedStartTest.noTwoStartsFromOneStateShareANumber` and the tests after it; `RestorationTest.twoRestoresOfOneBackupGoOnFromOtherNumbers`.

**Cost.** Job ids have 12 digits after a restart and grow with later ones. After a forced recovery they have 18. Of two restores of one backup, the later need not have the higher numbers.
