# A retired id lost its successor after two reverts

**Found by** a tester.

**How it showed.** After `revert --to` went back over a renaming and then forward, an id had no successor, although its last member was published.

**Cause.** A look-up follows only the renamings after a withdrawn id's issue. `RetireIds` undid those that the latest edition had beyond the target's last, and did no more. It never applied the target's own. It also left a member under a name from after a shared renaming, which the look-up then applied twice.

**Fix.** It gives each member the id that the target's renamings up to that issue lead to.

**Test.** `RenamedRecordsTest.aRetiredIdKeepsItsSuccessorAfterGoingBackOverARenamingAndForward` and `anIdThatARevertRetiresAgainFollowsASwapOnlyOnce`.

**Cost.** A revert may read the table of renamed ids once more for each renaming. Catalogues without renamings pay nothing.

**Still open.** `soDoesOneThatGoesBackToAnyPublication` passes its usual seeds, and fails 6 of the first 100. Two of those were traced.
In one, a record was renamed twice while no publication of its line had it. Both earlier ids then lead to its last, and `RenamedIds.before` takes either. The rows would have to say which is the true origin. `aRevertFollowsARecordThatWasRenamedTwiceWhileUnpublished` shows it.
In the other, a plain revert took back a `revert --to`, and a retired id kept the last members that it had before both.
