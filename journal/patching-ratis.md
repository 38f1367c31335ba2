# Patching Ratis

## Problem

Ratis 3.3.0, the newest release, could lose a confirmed entry. Two gRPC interceptors
([one](ratis-acknowledgements.md), [two](fault-harness.md)) covered the cases known first, but five more were reproduced with both on.
In the third, six replicas had two leaders that both confirmed writes, through cut links alone.

| | fault | test |
| --- | --- | --- |
| 1 | A deposed leader's snapshot piece is refused, but its list of voters is adopted. | `deposedLeadersSnapshotKeepsTheList` |
| 2 | A list that overwrites an entry is forgotten. The interceptor's repair took two steps, and a new term could come between. | `listSurvivesANewTermDuringItsWrite` |
| 3 | A snapshot carries the leader's newest list, not its own. The next append erases it. | `TwoLeadersIT` |
| 4 | A repeat is acknowledged before it is written. The interceptor trusted a flush index that counts overwritten entries. | `repeatOfAnOverwritingEntryWaitsForTheDisk` |
| 5 | The term is checked under the lock and the append made after it, so a vote fits between. | `noVoteComesBetweenTheChecksAndTheAppend` |

There are two causes: the list of voters is kept apart from the log, and an append is not atomic. Neither can be cured from outside the lock.
Neither the fault harness nor the simulation saw any of this. The harness takes a snapshot every 8,192 entries and sends 16 MiB a
request, so it almost never splits a catch-up. The simulation replaces Raft.

## Options

| option | verdict |
| --- | --- |
| More interceptors | Fault 5 lies wholly inside Ratis. |
| Fixed voters | Faults 4 and 5 need no change of voters. |
| MicroRaft 0.9 | Can run in a deterministic simulation, where it lost a committed entry in 1 of 5,000 seeds unpatched. It would also need a store, a transport and a reader of old logs. The fallback. |
| A copy of the changed classes | About 7,000 lines of Ratis in the repository, and the change invisible among them. |
| A patch, applied in the build | Chosen. |

`maven-patch-plugin` calls GNU `patch`, and a checkout must build with Maven and the JDK alone. So `config/ApplyPatch.java`
calls java-diff-utils, which refuses a hunk whose lines differ. The patch's name holds the version, so a new Ratis fails the build.
The patched classes go into `evenmatch.jar`, ahead of Ratis's own jar; `RatisPatchTest` and `ArchiveIT` check that they win.

To change the patch, unpack `target/ratis/*-sources.jar` into folders `a` and `b`, put `target/ratis/patched` over `b`, edit
`b`, and take `diff -r -U1 a b`.

## What reading found

Reading everything that the first changes touch gave more faults. Each test here fails without the patch.

| fault | change | test |
| --- | --- | --- |
| While a truncation waits for the disk, the flush index counts the old entries. Elected then, a voter counts itself as a copy of entries that it has not written. | The index stops short of pending truncations. | `overwrittenEntriesDoNotCountAsSynced` |
| After a truncation, a write below the old end counts as done before its sync. | The truncation resets that mark. | `overwritingEntryIsNotDoneBeforeItsSync` |
| Between installing and loading a snapshot, a voter reports its previous snapshot as its last entry, and elects shorter logs. | It reports the installed one. | `snapshotCountsInAVoteBeforeItIsLoaded` |
| A longer log that contradicts a snapshot survives it. | Its end is truncated on disk first. | `snapshotTakesAwayALongerLogThatContradictsIt` |
| A late snapshot resets the writer of a log that already has its entries. | Such a log needs no snapshot. | `lateSnapshotKeepsTheEntriesAfterIt` |
| A snapshot that arrives while another is loaded may never be loaded. | It is refused, and sent again. | `secondSnapshotWaitsUntilTheFirstIsLoaded` |
| A recruit's sender that fails is not restarted, and the recruit is taken for caught up. | It is restarted. | `recruitIsSeatedThoughItsSenderFails` |

Four more need a power cut, or a thread stopped between two lines. Their tests watch the order of steps instead, and each fails with its change taken out.

| change | test |
| --- | --- |
| A received snapshot and its folder are synced before the log that it replaces is deleted. | `snapshotAndItsNameAreSyncedBeforeWhatItReplacesIsDeleted`, by the JDK's flight recorder |
| An election locked a wrapper of the server, not the server. Raising the term and taking the lead now hold the real lock. | `electionRaisesTheTermAndTakesTheLeadUnderTheLockOfVotes`, `electionThatIsCalledOffJustAfterItsCountTakesNoLead` |
| A deposed leader could send snapshot pieces in its successor's term. | `followerSendsNoSnapshotInItsLeadersTerm` |
| Closing the log waited, under its lock, for a thread that may need that lock. | `closingLogWaitsForItsEvictorWithoutTheLock` |
| A [failed sync of a full segment](bugs/failed-sync-of-a-full-segment.md) was ignored. | `SegmentSyncTest` |

## The seeded test

`RaftScenario` runs real replicas over TLS, with time-outs of 200 to 400 ms, requests of as little as one entry, and a snapshot as often as every fourth.
Its seed does not fix the timing, so a failure is repeated by running many seeds, not that one. A seed takes about 2 s of CPU.
With release 0.5.0, seeds 4,000 to 4,299 passed, with 43,906 confirmed writes, 1,738 leaders and 941 changes of voters.
Without the patch, at least 66 of the first 100 fail. [The guide](../CONTRIBUTING.md#raft-under-faults) says how to run them.

| Ratis | seeds | failed | how |
| --- | --- | --- | --- |
| Unpatched, no interceptors | 60 | 37 | 24 acknowledged an unwritten entry, 7 had another list in memory than on disk, **3 committed different entries at one index**, 2 crashed, 1 confirmed an entry on fewer than three disks. |
| With all of the above but the senders and the closing | 400 | 0 | |
| The same, with twice the writes | 250 | 4 | A voter crashed. Installing a snapshot emptied the writer's queue, which still held the previous snapshot's order to close a segment. The reset now takes its turn in the queue (`twoSnapshotsOnAStalledDiskLeaveAWorkingLog`). |
| With that fix | about 540 | 1 | An acknowledged entry could not be read from the disk, just as a snapshot was installed. Ratis swaps the snapshots' folder in two renames, and has none between them. A power cut there would have cost the log. The files are now moved into the folder. |
| The final patch | 2,000 | 0 | |
| Unpatched, on the final test | 100 | 66 or more | 32 unwritten acknowledgements, 27 wrong lists, 4 different committed entries, 2 crashes, 1 entry on too few disks. The run had not ended after 200 s, and was stopped. |

## Wrong guesses

- A first prototype of 44 lines passed the five cases, and seemed enough. The tables above are what it would have left.
- The first crashes in the seeded test were the test's own doing. Ratis's function that parses a segment's name deletes the file if
  it is empty, and the test reads running logs. `StoredSegment` now parses the names itself.
- A restarted sender was expected to drop its follower from the count of a majority, through a cache. The test for that passed without
  the patch, as that cache never hits. Only recruits are affected.
- `TwoLeadersIT` first forced the stale voter's election, and so found the wrong list but no second leader: Ratis refuses that call
  from a voter whose last entry is of an older term. It now waits for the time-out.
- With 48 seeds at once in one JVM, which got two cores of a crowded machine, 43 of the first 95 ran out of time: no leader lasts when a
  round trip takes longer than the election time-out. None broke a rule of safety. Give each seed about a seventh of a core or more.

## A hand-over that fails at once

Ratis left such a transfer pending without a time-out, and its leader refused writes meanwhile (RATIS-2834). The patch clears the request.
`FailedHandOverTest` takes away the successor's sender, as Ratis does for a moment when it restarts one. It still failed with that fix alone:
the missing sender passed through a memoizer that throws on null, before the branch was reached. The patch removes the memoizer too.
