# A source that waited for a turn took the others' room

**Found by** a tester, who read the bound on small loads that wait at the leader. It was not shown on real nodes.

**How it showed.** A source whose loads wait for a turn may have 1,024 of the queue's 2,048 places. After 5 seconds the queue shrank to 512, so all other sources got 503 from an idle leader.

**Cause.** The first load's wait was taken as a sign that the leader is behind, even if it waited for a turn.

**Fix.** Only the first load that no turn holds up counts.

**Test.** `LoadQueueTest`.

**Cost.** Each new load passes over those that a turn has held up for 5 seconds.
