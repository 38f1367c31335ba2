# Two of five voters could vouch for the seeds of a move

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** By reading, and then in a test. While two of five voters were down, the seeds of two others counted as those of most. One voter alone never sufficed, as a majority had to answer.

**Cause.** The poll took a majority of those that answered.

**Fix.** It takes a majority of all voters.

**Test.** `MovedClusterIT.twoOfFiveVotersDoNotSpeakForMost`, which fails without it.

**Cost.** If the voters' seeds differ and some are down, a node that has yet to follow a move may wait for them.
