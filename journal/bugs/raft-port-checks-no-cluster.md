# Raft's port checked no cluster id

**Found by** a review of the documents against the promises.

**How it showed.** It was not reproduced: a copy had to draw its original's next generation, one number in ten million.

**Cause.** A Raft group was named by its generation alone, and a copy keeps its voters' ids.

**Fix.** The group's name includes a hash of the cluster's id. A stored log is read under whatever name it has.

**Test.** `SlowReplayTest.theRaftGroupIsThatOfOneClusterOnly`.

**Cost.** None.

`FailedRecruitTest` then had its leader and its recruit in two clusters, and showed that Ratis refuses the messages.
