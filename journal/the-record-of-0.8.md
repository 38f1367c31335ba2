# The record of 0.8.0

## The problem

The fault harness followed only tables. Nothing recorded what clients of `sync`, of held records, of `serve` or of a halted order see while nodes fail, and no run changed the release under load.
The checks below were written from the manual and the API, by a model that wrote none of the product. It read product code for the words of refusals, and for how the review queue groups pairs into cases.

## What is promised, and what checks it

[The first harness](fault-harness.md#what-is-checked) checks promises 1, 2, 3 and 5, batches, keys, healing and backups in every run. [`--follow`](following-under-faults.md#what-is-promised-and-what-checks-it) checks rounds, lasting ids and linearizable reads. These are new:

| promise | check | option |
| --- | --- | --- |
| `sync` loads what is new, in the order of time, and nothing twice, however often it is called. | A fifth of the steps begin with a `sync` that is killed, and a fifth have a rival. Afterwards one source's originals must be exactly the model's, and no file may be in two batches. | `--feeds` |
| A harvest of a library loads whole, with its deletions. | The same, against an OAI-PMH server of the harness. | `--feeds` |
| A damaged or unfinished dump holds what it lacks. The next removes those records, unless it is unfinished or brings one back. | 40% of the dumps have a reject and 25% are cut short, all beside withdrawals. The live and the held records must be the model's. | `--feeds` |
| Each publication is a full job of one state, also on MARC and with `apart_below`. | A brute force joins matches best first, and parts editions. The ids must follow the greedy pairing. | `--feeds` |
| After `sync --published`, a publication has the change. | The latest publication must then have every source's delivery. | `--feeds` |
| A harvester that goes on with `from` misses nothing. Retired ids stay as deletions, and so does an entity that a set's source has left. | After **each** list, every entity of the harvester's copy must be as in some publication of that list's time. One takes all, and one a set. The last list must give exactly the last publication. | `--feeds` |
| Tokens hold on any server. | Each page is asked of either of two `serve`, which are killed now and then. | `--feeds` |
| A merged record has each member's holdings, and SRU gives the latest publication. | A shelf mark that no rule reads tells each record's version. Exports and searches must equal one publication of their time. | `--feeds` |
| The review queue has the undecided cases of the latest publication. | Both queues must equal the brute force's cases, without those just decided, and with those taken back. | `--feeds` |
| `sources` shows rejects, held records, own duplicates and missing fields. | They must equal the model's after each `sync`, and in each survey. | `--feeds` |
| A backup has all that was confirmed before it. | The restored cluster's records, held records and merged records must fit the backup's time. Two feeds then catch up by `sync`, and `follow` must keep the ids. | `--feeds --backups` |
| `follow --ids` keeps, forwards and counts old ids. | Each new data set has kept, forwarded, split and unknown ids. | `--short-orders` |
| A day's churn halts an order. `--published` then exits 1, or exits 2 and changes nothing. Following again goes on. | Two deletions pass the limit only together, with pauses in which the leader may change. | `--short-orders` |
| A drop ends the order. | It races with the first round, and nothing may be published after it. | `--short-orders` |
| Nodes can be upgraded one at a time, and go back until `cluster upgrade`, which exits 3 before all are. | Three episodes roll to `NewerRelease`. Other faults come between them, and all other checks go on. | `--upgrade` |
| A slow machine costs only time. | The faults `stutter` and `slow_disk` stop a process or a disk for about 250 ms at a time. | `--faults` |

Each delivery adds an id of its own or only removes ids, so a publication's ids tell each source's state. A client asks for the latest number before and after each read, which bounds the publications that it may show.
Checking only a harvester's last copy was the other option. It was not built, as a later change to an entity would mend a miss.

## The harness's excuses

The change that brought `--follow-large` moved code and eased nothing. Two older excuses were too wide, and are gone:

- A wait for a publication passed whenever the answer was "is not followed", even the last wait. A lost order would have gone unseen. It now passes only between the operator's revert and the next `follow`.
- Any 400 or 404 of `entity` counted as "absent". It must now say so.

An unknown source must be refused, and an empty table does not pass for that.

## The runs

The seeds from 6511 on were chosen before their runs. Each run had `--runners 1 --records 9000 --collect`, and five or ten cores of a machine with a load of 100 to 300. So their times say little: the longest wait for a publication was 186 s.

| seeds end in | further options |
| --- | --- |
| 1 | `--feeds --short-orders --follow --backups` |
| 2 | `--feeds --short-orders --follow --upgrade --faults kill,pause,stutter,wipe,isolate,terminate` |
| 3 | `--feeds --follow --nodes 10 --faults kill,pause,stutter,wipe,cut_links,slow`, and `-Devenmatch.rehearseFrom=1` |
| 4 | `--feeds --short-orders --follow-large --power-cuts --faults kill,slow_disk,stalled_disk,pause,wipe` |
| 5 | `--recoveries` |

Seeds 6511 to 6514 ran on "Count the pages that a dump's scattered changes touch", and the others on "Show from one segment that a source still has a key". A storm and a restart of all each count as one fault, and so does each restart of the upgrade.

| seed | `--seconds` | faults | jobs | rounds | syncs | harvests | halts | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6511 | 900 | 20 | 150 | 420 | 60 | 544 | 9 | clean |
| 6512 | 800 | 18 | 135 | 477 | 60 | 670 | 9 | **failed**: `NOT_COLLECTED` |
| 6514 | 900 | 16 | 143 | 235 | 71 | 632 | 10 | clean |
| 6521 | 600 | 19 | 131 | 310 | 44 | 405 | 8 | **failed**: `NOT_COLLECTED` |
| 6522 | 300 | 16 | 162 | 731 | 74 | 623 | 11 | clean |
| 6523 | 500 | 11 | 80 | 288 | 42 | 313 | | clean |
| 6524 | 600 | 15 | 110 | 153 | 48 | 457 | 7 | **failed**: `NOT_COLLECTED` |
| 6525 | 200 | 3 | 91 | | | | | clean |

**No run had a wrong answer, a loss or a stall.** The three failures are the harness's own. A publication outlasts the drop of its data set, and the harness dropped only what the list of data sets named.
In each of the three, the files that were left were one batch, one job and one publication for each first round that had beaten its drop. The client now drops such a publication, and the check is unchanged.
Only 6522 ran with that mend: five first rounds beat their drops, and the disks emptied. The failed seeds were not run again.

Seeds 6513 and 6515 did not run, as the later commit had come. Seeds 6511 and 6514 were stopped after a minute and begun again, with no verdict yet, to mend the model of held records. So was the trial 6504, which was not begun again.
The trials 6501, 6502 and 6503 ran on earlier commits, and all failed, as follows.

## What they found

- **Snapshots with a standing order could not be read** (seed 6502). A new method `isMending()` was taken for a getter, and so was written as a property that no field has. A restarted voter died on the snapshot, and never voted again. A test now looks for such getters in every class of the state.
- **The review queue mixed two publications** (seed 6501, in 2 of 38 reads). It took the pairs of one job, and then the entities of the publication that had followed. So it showed cases that no longer existed, and lacked others. It now holds one publication.

Seed 6503 showed the review queue's fault again, and three faults of the checker. A second reader checked their mending.

- The model let a sound dump remove held records, although it brought others back. The manual says that they stay held, and they did.
- After the upgrade, the harness still asked for `cluster status` with the older release, which is refused.
- The newer release writes another version into a copy's header, so equal copies had different hashes.

## What is not checked

- The MARC preset: the brute force knows only three exact fields. All text is ASCII.
- Held records with `undo`, `--whole`, a reject that has an id, or a row of the wrong width. Dumps do not catch up in the restored cluster.
- Feeds in S3, and a library's OAI-PMH server that fails or changes during a harvest.
- Harvests across a revert, a `trim` or a jumping clock; `oai_dc`; SRU beyond one term.
- Renamed records, an order that halts after four failed rounds, and decisions that join entities in the review queue.
- Faults during a restore, a restore into a cluster whose metadata is full, and backups across an upgrade.
- The upgrade from 0.7.0, for which all nodes stop.
- The stage that shows that a source still has a key: no followed record lacks one.
- What begins only at 45 nodes or more, but for the voters' rehearsals. Promise 4 holds without failures, and `BalanceIT` checks it.
