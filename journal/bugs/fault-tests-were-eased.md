# Some fault tests had been eased, and some faults had no test

A review of the history listed the commits. They were judged by someone who had made none of them.

| commit | change | verdict | now |
| --- | --- | --- | --- |
| 2be8b26 | `LateRequestIT` kept clear of compaction. | Fair for a test that compares listings, but the case was lost. | Two cases hold requests until the loads that overtook them are merged. |
| 4edbf19 | It went from three nodes to one, behind a proxy. | The proxy is stricter, but no request waited in a paused node any more. | `PlainChangesIT.oneThatWaitsInAPausedNodeSparesANewerLoad` |
| fd4cf30 | `RaftFaultsIT` ran 4 seeds for 6, and 2 at once for 3. | Weaker | Restored |
| e46269a | A seed had 30 faults for 40. | Weaker | Restored |
| f53fded | Its patience fell from 90 to 60 s. | Stricter | Kept |
| 2be01e3 | `TwoLeadersIT` waits for the time-out. | Stricter: Ratis [refused the forced election](../patching-ratis.md#wrong-guesses). | Kept |
| 5852c5d | `FailureDetectorTest` gave the last leader longer. | Needed only for a lost one at 1,000 members, where that commit made it wait for the others' first heartbeats. | 1,600 ms again at 7 members, and the wait of 2,000 ms at both sizes |
| 2121960 | The harness awaits compaction after the faults. | It took no check away, but its count proved nothing about faults. | Merges must happen under bad disks and with two nodes down. `CompactionFaultsTest` strikes each stage. |
| 1787840 | `OperationsIT` left out a start and a stop. | Weaker: the backup's restart went untested. | Restored |
| bf35c2e, 1d07b68 | Short runs of the harness, with one seed | They only added tests. A limit of 25 s would fail on a busy machine. | Kept. `slow`, `no_calls` and that limit are for [the longer runs](../fault-harness.md#the-runs-of-050). |

Two later changes are at least as strict. `MatcherPitfallsIT` still expects exit 2 and no data set for a lone missing file, and now also checks what is saved beside one.
`EntityRulesTest` had expected the wrong answer above 1,000 records, and now expects the right one, also at 9,000.

**New tests.** `BadDisksIT` and `LostVotersIT` run the harness with dead and stalled disks, and with `cluster recover`. Before, neither met any load.
The new faults happen only on request, so older seeds play the same faults as before. [Four changes to Ratis](../patching-ratis.md#what-reading-found) got their tests too.

A dead disk is an ext4 remounted with `abort`. Unlike ext4's shutdown call, that refuses a path that is no mount point.

**Wrong guesses.** Merges seemed to take up to 67 s beside a bad disk. The leader's log showed one about every 10 s: the harness listed them too seldom.
The late requests first waited a minute for compaction, which needs a pause unless it is overdue.
