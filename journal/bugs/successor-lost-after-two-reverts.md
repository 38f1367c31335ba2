# A retired id lost its successor after two reverts

**Found by** a tester.

**How it showed.** After `revert --to` went back over a renaming and then forward, an id had no successor, although its last member was published.

**Cause.** A look-up follows only the renamings after a withdrawn id's issue. `RetireIds` undid those that the latest edition had beyond the target's last, and did no more. It never applied the target's own. It also left a member under a name from after a shared renaming, which the look-up then applied twice.

**Fix.** It gives each member the id that the target's renamings up to that issue lead to.

**Test.** `RenamedRecordsTest.aRetiredIdKeepsItsSuccessorAfterGoingBackOverARenamingAndForward` and `anIdThatARevertRetiresAgainFollowsASwapOnlyOnce`.

**Cost.** A revert may read the table of renamed ids once more for each renaming. Catalogues without renamings pay nothing.

**Two more causes.** `soDoesOneThatGoesBackToAnyPublication` still failed 6 of the first 100 seeds, and now passes all.

- A record was renamed twice while no publication of its line had it. Both earlier ids led to its last, and `RenamedIds.before` took either. The row of an id that a record only passed now says so. `aRevertFollowsARecordThatWasRenamedTwiceWhileUnpublished` shows it.
- A plain revert took back a `revert --to`, and a retired id kept the last members that it had before both. `revert --to` now also stores the layer that retires the returning ids again, as a publication does. That costs one more look-up for each, and one more file. `aRevertOfARevertRetiresAnIdWithTheMembersThatItHadLast` shows it.
