# Following under faults

## The problem

Standing orders, the archive, small runs and repaired entities were built side by side, each with tests of its own. Nothing recorded what clients of a followed data set see while nodes fail.

## What is promised, and what checks it

| promise | check |
| --- | --- |
| Each publication is a full job of one state, and no older than the one before. | `FollowChecker`; a full job after every twelfth step of the days |
| After `--published`, a publication has the change. Every confirmed change gets published. | `FollowChecker`, and the harness's last wait |
| Lasting ids follow the greedy pairing, and no id is issued twice. | `LastingIds`, which both checkers share |
| Reads are linearizable: `published`, `changes`, `entity`, `find`, `match` and `merged --since`. | `FollowChecker`, with a reader for each node |
| `--publication N` and `revert --to N` give N's state for a day, and `--since N` for `--keep` days. | `FollowChecker`; the days |
| An export since N, applied to the export of N, gives the later one. | the days, for tables and MARC |
| Times never fall, also if the clock does. | `FollowChecker`; the days |
| A second `follow` takes over with its first publication. | `FollowChecker`; rivals by hand |
| The disks end with three copies of each file, and empty after a drop. | the harness, with `--collect` |
| A node exits 0 within 25 seconds of SIGTERM. | the fault `terminate` |
| The churn guard's day under a jumping clock, halting, going on, stops, drops, `--keep`, restarts, a restore, and publications of 0.7.0 | by hand |

## How the checker explains a publication

Each source has one writer, so its states form a series. Every load adds an id of its own, and so two states with the same ids have the same records. A publication's ids then tell each source's state.
The checker takes the earliest state that fits, at or after that of the publication before, and after all that a wait has vouched for. The earliest choice never rules out a later publication, so it needs no search.

## The runs

All ran on four cores of a busy machine, so their times say nothing. The scripts of the last three rows are not part of the tests.

| run | size | result |
| --- | --- | --- |
| `fault-test --follow`, seed 101 | 62 rounds, 8 follows, 855 reads, 5 faults | clean |
| the same, seed 102 | 85 rounds, 12 follows, 1,727 reads, 10 faults | clean |
| the options of `FaultHarnessIT` | 129 rounds, 15 follows, 1,972 reads, 7 faults | clean. It took 10 minutes beside two other clusters, and was not timed without `--follow`. |
| One change a round on three nodes of `384m` | 20,000 records, 1,359 rounds | right at all 14 checks, at which a node's store had 164 to 375 files |
| Days: one node whose clock jumps by -2 to 13 hours under `libfaketime`, with renamings, overrides, reverts and trims | 1,500 or 3,000 records | found the revert's times. After the fix, 707 publications over 9 days were right. |
| Rounds of up to 20,000 changes, with the leader killed in every 13th | 900,000 records | found the deadlock and the blocked export. After the fixes, 80 rounds with 6 kills and a fold were right at 3 checks, and two exports held through a trim and a restart of each node. |

## What they found

- **A deadlock.** A task gives up its permit to compute during a read. The tasks that waited for its value in `kept()` did not, so once they held all permits the loader never went on, and the order stalled for good. `cached()` had always waited rightly. It takes more tasks on a node than threads, and a value that is not cached yet: the tenth round of 900,000 records met it, and no small run did.
- **`revert --to` raised times that no export since showed.** It stamped every id that a publication in between had named, but its changes have only what differs. So `merged --since` lacked entities whose 005 had risen. The test had asserted the wider stamp, and now expects just the ids of the revert's changes.
- **An export gave up without trying another node,** if its node failed while a slow pipe held the command up for longer than its patience. That was so in 0.7.0 too.
- **A refused override started a round,** because a refusal takes a position. A plain `revert` then took back the empty publication.

## After rounds began to overlap

Jobs now start during the last publication, holders answer look-ups, and the word index is updated beside the rounds. The harness's 2,100 records never reach a fold, so two ways were tried to bring the upkeep under the faults:

- **A private build with tiny thresholds**: large layers from 32 rows, an index update from 1,024, an archive after 6 publications, and 10 s between new bases. It needs no new checker, and folds in every few rounds. But it is not the program that ships, and its stages have few tasks.
- **`--follow-large`**: 300,000 records under eight blocking rules, with changes of up to 7,500 records, deletions and dumps. `LargeOrderChecker` keeps one table, moves it on by each publication's changes, and computes all entities afresh each time. Reads name their publication, so it checks them in passing.

A failed fold, and a new base that differs from its chain, now count as violations. Both leave right answers, and show only in the logs.

The seeds were chosen before the first run. Each ran once, on six cores of a machine with a load of 50 to 80.

| run | size | upkeep | result |
| --- | --- | --- | --- |
| tiny thresholds, seed 5902 | 140 rounds, 1,750 reads, 8 faults | 41 folds of jobs, 64 of editions or the index, 39 archives, 21 new bases due | clean |
| `--follow --follow-large`, seed 5903 | 340 rounds, 55 of them large, 3,217 reads, 16 faults | 1 fold of a job, 25 of editions or the index, 36 archives, 39 new bases due | clean |
| the same, seed 5904 | 586 rounds, 66 of them large, 3,381 reads, 19 faults | 4 folds of jobs, 30 of editions or the index, 53 archives, 57 new bases due | clean |

Together they had every fault that needs no loop device. A storm and a restart of all nodes each count as one. The longest waits for a publication, of 86 and 60 s, spanned such a restart.
With the real thresholds, folds of a job stay rare: at this size, a tenth of the records is outdated about as soon as two layers are large.

Two other suspects:

- **A new leader's job found a file of its own lost** on 24 machines. One of the draft's three holders was doubted, so the file went to three other nodes, while tasks still named the first three. The run rewound and was right. The fit holders now get the file anyway.
- **`MatchFaultsTest` once waited for a stage that never came.** The guess was that measured speeds had changed the plan, but 24 sets of speeds gave the same stages. With one worker, the job has no second round. The coordinator read the members and then the runs, so a pause between the two gave a new run the earlier workers. `NewWorkersTest` forces that pause. The original failure's log names no stage, so this cause is likely and not proved.

## What is left

- A load or a deletion that changes nothing is still a batch, and gets an empty publication.
- The columns of `merged` come in the order in which the batches first have them, so a compaction can reorder them between two publications.
- No run here halts an order under faults. [Later ones](the-record-of-0.8.md) do.
