# A damaged file on the leader kept a voter from catching up

**Found by** a tester of release 0.7.0.

**How it showed.** A follower was paused, and one bit flipped in a closed segment on the leader. Two minutes after it woke, the follower still lagged, and no log said why.

**Cause.** Ratis starts its sender again for ever if it cannot load a segment. It does the same if the follower refuses a snapshot.

**Fix.** While a running voter lags by 5 s, the leader checks its closed segments and its snapshot (`LogScrubber`). If one is damaged, missing or unreadable twice in a row, it writes a new snapshot from memory and hands the lead to a voter that is up to date.

Stopping the leader's server would give up a log for a read that merely failed. A new Raft id for every voter that gains no entries would cut off slow transfers of snapshots, and needs all other voters.

**Test.** `LogScrubberTest`.

**Cost.** While a voter lags, the leader reads its log and snapshot every 5 s. If no other voter is up to date, the lagging one waits until one is.
