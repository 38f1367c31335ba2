# A load was confirmed on a holder that had died during the confirmation

**Found by** a tester, twice, with stalled disks and `--tolerate 1`.

**How it showed.** A holder answered for its copy and died, while the load waited for another copy. The receipt came when the cluster had called that node down for 2 s. The loss of one more machine then lost the load.
One script stalled the copying that replaces a dead holder, and the other the save of a small load.

**Cause.** Answers age, and [two earlier fixes](commit-rests-on-old-confirmations.md) had only moved the asking behind the waits that were known then. Reading found a further wait: a command that meets a dying leader is sent to the next one, with the old leader among its holders.

**Fix.** Two rules replace the search for waits.

- A confirmation begins again if a storage node has gone down during it (`LeaderFiles.watchNodes`). That holds for loads, restores, commits and publications. A save drops such a holder and goes on.
- A command that is sent again is confirmed again (`Metadata.submit` with two arguments). A failure there is an unknown outcome, as the first try may have landed.

**What lost.**

| option | why |
| --- | --- |
| The leader calls each command's holders before it logs the command | A holder whose link to the leader alone is cut would be counted by every sender and refused by the leader, for ever. Not built. |
| The leader checks the holders against its verdicts | A new leader has no verdict on the old one yet. Not built. |
| Ask the holders after a slow save | Built. The script's load then got 503 after 20 s, as the new copy went to a stalled disk. The save already has calls open to all candidates. |

**Tests.** `LateDeathsTest`, `RemoteMetadataTest`, `RecentAnswersTest.aCommitSearchesAgainUntilNoNodeHasGoneDownMeanwhile` and `BundleTest.theCopiesAreConfirmedAgainForTheNextLeader`. Each failed without its part of the fix.

**Cost.** One more round of questions after a storage node's death or a change of leader, and none otherwise.

A death in the last seconds before the log entry is seen by nobody. It counts as a loss after the confirmation, which healing mends.
