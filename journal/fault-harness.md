# Checking the promises from outside

## Problem

The simulation checks the state machine and the scheduler with the product's own types, so it shares
the product's blind spots, and it knows nothing of Ratis, TLS, threads or disks. The fault harness
was written from the promises and the interface alone, before reading any product code but the
list of routes. `bin/fault-test` runs it from source with only libraries on the class path, so it
cannot come to depend on the product by accident.

## Which snapshot did a job see?

With two writers, killed loads and lost confirmations, a job has many legal snapshots.

| option | verdict |
| --- | --- |
| Try every legal subset and order until one matches | Not built: five undecided batches give 326 candidates, each a brute-force match of up to a million pairs. |
| One writer that retries until it is confirmed | Not built: it never tests order, and a first try may still land after the retry. |
| Ask the product for the job's batches | Not independent. |
| Make the result tell | Chosen. |

Every two batches write one common id. A load gives it the key of its own marker record and a
deletion removes it, so the result shows which of the two came last. That yields the whole order in
one read. The oracle then runs once on that order, and a separate check compares the order with the
clock and with the other jobs. The price is n² ids, so a data set takes 12 batches and the clients move on.

Results are kept as a count and a sum of row hashes. The oracle remembers the level of each two
values, which come from pools of 1,500, so textbook measures are fast enough.

## Landing faults in every phase

A test job's commit phase took 56 ms of 1,400, and a client command about a second to start on the
busy machine, so neither random timing nor the command line could hit it. The harness polls the
report over HTTP and strikes when it shows the chosen phase. The same HTTP client asks single nodes
without retries, which the command line would hide.

## Partitions

All nodes of `cluster start` share one address, so a filter cannot tell who is calling. The harness
runs `evenmatch node` in one network namespace each, inside network, mount and process namespaces of
its own. Killing the run leaves no process, mount or rule behind. Dropping packets one way breaks TCP
in both directions, so `unreachable` drops only incoming calls. That is the kind that found a hole.

## Damage

`under_replicated` is 0 while damaged files lie unread, so after corrupting two nodes "healed" does
not mean three good copies, and a third fault could lose data without breaking any promise. At first a
corrupted node was wiped at the end of its episode, which meant that scrubbing was never needed. Now the
harness hashes the copies on the disks, and waits until each damaged file has three equal ones.

## Power cuts

A killed process keeps its page cache, so kills say nothing about syncs.

| option | verdict |
| --- | --- |
| Real machines | Used for the [final checks](../CONTRIBUTING.md#on-real-machines) and three times before, with 31, 29 and 59 jobs under faults and no violation. But they are scarce. |
| A file system in user space that forgets unsynced writes | Not built: another program to install, and its own idea of what a sync covers. |
| ext4's shutdown call on a loop device | Not built: on a wrong path it would stop the machine's own disk. |
| Copy the loop device's image under the mounted file system, and mount the copy | Chosen. |

With the store's sync removed, the first restart of all nodes left 250 files short of copies, and reads
that failed. A missing sync of a folder would probably pass, as ext4 commits its whole journal at any sync.

## The checker was too kind

A second reading, against the docs and not only the five promises, found what it let pass: any exit code
once a drop had been asked for, a failed job in a storm, a stall under cut links or a full disk, and a job
that a retry had started twice. None of these excuses was needed by a correct cluster, and they are gone.

## What it found

No run has shown a wrong pair or score, or a partial read. The first findings cost time or
misled a client. Those runs shared a machine whose load was two to four times its cores.

| finding | cause |
| --- | --- |
| For up to 10 s after a start, a node answered 404 for committed jobs. | The server listened before the API was mounted. |
| The cluster stayed at three voters for good, with all five nodes up. | One recruit had a full disk and another was wiped. Under steady writes Ratis never timed out the change of voters. |
| No new job committed while other nodes could not call the leader. | Its own calls kept it in office, and it took the healthy majority for dead. |
| Three minutes after two wipes, 9,915 small files were still short of copies. | While jobs ran, healing rested after every file, however small. |

All four are fixed. It also logged a stall, with the leader dead and a second node cut off from two of the
other three. That had [two causes](dead-links.md).

The clients keep working between episodes. Resting them there would make runs quicker, but the
second and the fourth finding needed that load.

## Late attempts

The later findings have one cause. A client leaves a cut-off or paused node after about 8 s, but that node
keeps the request, and carries it out when it is back. By then the client has done other things.

| finding | found by | fix |
| --- | --- | --- |
| A late drop deleted a load that was confirmed after the drop, in 4 of 4 tries that met the cut-off node. | A script, after the next row suggested it | Drops of data sets have keys (0fd22ac): 0 of 6. |
| A late submission started a job again after it was dropped, 3 times in 465 jobs. | The last listing, with links cut for 45 s each | A job's key outlasts the job (0fd22ac): 0 in 233. |
| A load that had exited 3 landed on top of a newer one when its paused node woke, in 2 of 2 tries. | A script | A down node's uploads close after 10 s (e508095): 0 of 2. After an outage of the whole cluster it can still happen, and the docs say so. |
| A repeated job was refused once its data set was dropped. | The harness, 14 times in three runs | The key is looked up first (f992309). |

The harness could not have found the first, as it never used a data set's name twice. Now it does. It
cannot find the third, as it lets an unconfirmed batch land at any time.

## A voter that stays out of date

Seen first with seed 306 on commit 2ccb488, which ended `STUCK` after four minutes, though its 336 jobs were right. A voter was muted while another one was replaced. It caught up and was
listed again. Seconds later it no longer counted as up to date, and stayed so, although its log and snapshots
kept pace with the others'.

`FollowerTest` reproduces the likely cause. On every append, Ratis's `ServerState.updateConfiguration`
forgets the lists of voters from the first entry's index on. A late duplicate of uncommitted entries so
takes the newest list from the voter's memory, but not from its log. The leader does not notice, as the
voter answers from its seat.

While that was only a guess, the leader was made to treat the symptom, and still does: a
voter that answers but is not up to date for 20 s gets a new seat, as after a restart. That happens only while all
other voters answer. Answering is not replicating: if two of them have only their Raft port cut, writes stop until
those links return. `StaleVoterIT` plants the disagreement, not its cause. In one trial that removed Ratis's newest
list on two of five voters, the cluster healed in 28 s.

By Ratis's source, a stale voter can be elected: votes compare only logs. It then writes the list in its
memory as its first entry. With the list from before a replacement, two majorities need not overlap.
So `VoterListGuard` removes this cause. It lengthens such a duplicate from the voter's own log, up to the
newest list. Refusing the duplicate instead could go on for ever, if the leader's batches end before the list.

**It came back on real machines.** That run had no violation, but its log showed the remedy at work, 25 s after a
partition that had left the leader and one voter on the small side. So late repeats were not the only cause, and perhaps
not that of seed 306. The voter held entries that the old leader never committed. Ratis first notes a request's lists, then
overwrites such entries, and in doing so forgets every list from there on: also those that it has just noted.

| option | verdict |
| --- | --- |
| Leave it to the new seat after 20 s | For that long a voter with an old list can be elected. |
| Truncate the log before Ratis sees the request | Would repeat Ratis's checks of the sender and of the previous entry. Not built. |
| Put the lists back afterwards | Needs Ratis's private classes. Not built. |
| Hand Ratis the request up to the first differing entry, uncommitted, and then the whole | Chosen. It costs one more sync, only when entries are overwritten. |

Two cases in `FollowerTest` fail without it. With the leader and a voter cut off on a local cluster, the voter stayed out of
date in 1 of 4 tries before, and in 0 of 4 after.

Reading the source showed two more gaps. No run is known to have met either.

**A repeat from a later leader.** At first a duplicate was lengthened only if its sender had written the list, as
the answer claimed all entries up to there. A new leader that resends its predecessor's entries so still took the list
from the voter's memory. Now every repeat whose last entry is in the log is lengthened. The answer and the commit
index are cut back to what was sent, since the sender may not have the rest.

**A leader elected in mid-change.** Ratis 3.3.0 starts a term with only the new half of a joint list
(`LeaderStateImpl.StartupLogEntry`). While F replaces E among A to E, such a leader commits on A, B and F.
C, D and E may never have seen the change, and can elect one of themselves. That would lose a confirmed entry.

| option | verdict |
| --- | --- |
| Patch Ratis | A fork of its server to keep up |
| Change in steps only when the machine changes | A restarted voter's old seat cannot vote, so swapping it looks safe. But a new machine may take the name of one that is only cut off. |
| Always change in steps whose majorities meet | Chosen. The joint list then no longer matters. |

A replacement goes from five voters to six and back to five. A restarted voter's goes through four, as the census knows
one seat a node. Both lists need no more live voters than the five did, besides the recruit. A leader that inherits four or six
ends the change. `Replica.changeVoters` refuses any other step. The cost is one more change for each seat, and restarted
voters are now seated one after another. The split itself was not reproduced: the tests check the steps and the refusal.

The way through four had a cost that showed only in review. If the second step fails, the node is no voter any more, so it was shunned
for 30 s like any failed recruit, even with no other node to take the seat. Such a node is now tried again after 2 s. With three nodes,
two voters, and the third's Raft port taken for 5 s, all three voted 9 s after the port came free instead of 34 s (one run each).

## Earlier runs

Four runs of 9 to 13 minutes on commit e119629 had 1,248 committed jobs, 484 of them under 164 faults, and no violation.
Three of 4 minutes on 834fc52 had 354, 153 under 45 faults, and none.

## Checked once, outside the harness

Scripts with their own brute force recorded these on local clusters. None found a wrong result.

- Jobs of 666 million pairs on seven nodes of 384 MiB, with two nodes killed, paused, wiped or given damaged scratch files: 23 of 23 had the exact count and histogram, and the brute-force pairs of 60 records. So had 102 small jobs after `load --replace` meanwhile.
- 52 calm jobs on 5, 9 and 16 nodes of a busy machine: no worker passed 1.20 times the mean.
- The upgrade from 0.1.0 with a job stopped in the keys stage, after the count, or among the tiles. A deletion that was repeated across the upgrade applied twice, which the changelog now warns of.
- One good copy left of every file, then none of one file at a time; `cluster recover` from two voters and from one.
- Reads that stalled for 105 s after a drop and the leader's death.
- 21 cuts of links for 45 s each, also one port at a time and with 15% loss. The longest wait for a commit was 24 s, but the clients finished about a fifth as many jobs as with a dead node.

## Wrong guesses

- Mapping HTTP statuses to exit codes by number flagged right answers: 409 is both "not committed yet" and "ended". The error's `kind` decides now.
- Running nodes without the optimizing compiler was meant to shorten the run on two cores. A start cost about 19 processor seconds either way on the busy machine, so the short run has fewer episodes and clients instead.

## The last runs before 0.3.0

These runs are of commit aa6788c. Each had `--collect` and 5 to 14 cores of an AMD EPYC VM.

| seed | nodes | seconds | with | committed jobs | of them under faults | faults | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 411 | 9 | 360 | gateways, `--power-cuts --records 15000` | 148 | 73 | 19 | 0 |
| 412 | 5 | 360 | `--power-cuts` | 116 | 58 | 19 | 0 |
| 413 | 7 | 330 | `--records 120000 --faults cut_links,kill,pause,deaf,mute,isolate` | 66 | 41 | 21 | 0 |

Together they checked 376 confirmed batches, 760 reads of 679 million rows, 74 reads that outlived a
drop, and 324 repeats of a key. Of the 59 faults, 25 are known to have hit the leader.

At commit 2dd3c27, `--seed 421 --seconds 340 --records 10000` ran on a four-core client against seven one-core AMD EPYC VMs.
The checker found no violation in 188 committed jobs, 164 confirmed batches and 401 reads of 18 million rows.
Of the jobs, 35 ran during the first seven faults, and 20 more after the eighth.

| fault | machines | lasted | longest time between two commits |
| --- | --- | --- | --- |
| Partition | Three, with the leader and one more voter | 20 s | 13 s |
| Partition | Two, with the leader | 25 s | 9 s |
| One-way partition | Two, with the leader | 25 s | 12 s |
| Power loss, 0.6 s after a confirmed batch | The leader | 17 s | under 9 s |
| Power loss, 0.6 s after a confirmed batch | All, restarted at once | | 24 s |
| Power loss, 0.5 s after a commit | All, restarted at once | | 19 s |
| Pause | The leader | 22 s | 13 s |
| Destroyed with their disks | Two voters | to the end | under 10 s |

A power loss kills the node and drops what it has not synced. The times are those at which the clients saw commits.

## The runs of 0.5.0

The seeds were written down before the first run, and each ran once. All shared six cores with builds and other tests, but for 1106, so the longer ones met few faults.

| seed | commit | nodes | with | committed jobs | of them under faults | faults | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1101 | 3a77ba6 | 5 | `--seconds 330 --collect --power-cuts` | 135 | 44 | 12 | 0 |
| 1102 | 3a77ba6 | 7 | `--seconds 300 --collect --half-cut-seconds 25` | 59 | 15 | 7 | 1 `STUCK`: [no client had started a job](bugs/half-cut-episode-waits-for-idle-runners.md). Collection was then not checked. |
| 1103 | 3a77ba6 | 9 | the grid, `--seconds 240 --collect` | 69 | 17 | 8 | 0 |
| 1104 | 3a77ba6 | 9 | two gateways, `--seconds 240 --collect --power-cuts` | 38 | 5 | 4 | 0 |
| 1105 | 2db9358 | 5 | `--power-cuts --faults dead_disk,stalled_disk`, one runner | 39 | 27 | 4 | 0 |
| 1106 | 2db9358 | 7 | the grid, `--faults slow,no_calls,port_cut,large_packets --half-cut-seconds 25` | 48 | 27 | 5 | 0 |

The last two used the harness that starts its own job with a fault. In 1106 that job committed after 5.7 to 11.6 s, within the manual's 5 to 20.
Under a stalled leader's disk it took 32 s. Seed 1, which the short tests use, also passed once with the bad disks and twice with `--recoveries`.

`RaftFaultsIT` passed seeds 2,000 to 2,999 at 42fce14, with 40 faults each: 137,696 confirmed writes, 5,557 leaders and 2,854 changes of voters.

In seed 2052 a recruit's Raft server stopped, as [a snapshot had deleted the entry that it was reading](bugs/snapshot-deletes-entry-being-read.md).

The later runs, also with seeds chosen beforehand, found no violation:

| seed | commit | with | committed jobs | of them under faults | faults |
| --- | --- | --- | --- | --- | --- |
| 1301 | b62b96b | `--seconds 200 --power-cuts` | 108 | not noted | not noted |
| 1102 | b62b96b | the grid, `--seconds 200` | 140 | not noted | not noted |
| 1400 | b62b96b | gateways, `--seconds 300 --nodes 9` | 73 | 25 | 9 |
| 1401 | 175566d | `--seconds 200` | 71 | 21 | 8 |
| 1402 | 175566d | `--seconds 200 --power-cuts` | 68 | 29 | 8 |
| 1403 | 175566d | the grid, `--seconds 200 --nodes 9` | 83 | 32 | 9 |
| 1404 | 175566d | two gateways, `--seconds 200 --nodes 9` | 81 | 44 | 12 |

`RaftFaultsIT` passed seeds 3,000 to 3,199 at b62b96b, and 4,000 to 4,299 at 175566d, after the last change to the patch.

In sum, thirteen runs of release 0.5.0, with power cuts, bad disks, the grid and gateways, found no loss or wrong answer in 1,012 committed jobs.
One reported `STUCK` when no client had started a job, which the harness now does itself. On seven nodes, that job committed 6 to 12 s after a link was half cut or slowed.

## The run of 0.3.0 on real machines

With release 0.3.0, `--seed 421 --seconds 340 --records 10000` on a four-core client against seven one-core AMD EPYC VMs found
no violation in 188 committed jobs. The faults were three partitions, a pause and a power loss of the leader, two power losses of all
machines just after a confirmation, and two voters destroyed with their disks. The clients saw a commit at least every 13 s, or 24 s when all lost power.

## In detail, as of release 0.6.0

### Where each failure is tested

| what could go wrong | tests |
| --- | --- |
| Shared, repeated or missing keys double or lose a pair | `MatchFlowTest`, `MatcherPitfallsIT`, the harness |
| Tiles overlap, leave gaps or overflow | `OwnedPairsTest`, `MatchFlowTest` |
| Keys differ by locale, or merge on part of their hash | `ResultLossIT`, `PreparerTest`, `KeyTableTest` |
| One worker does over 1.25 times the mean | `ComparisonQuotaTest`, `SkewTest`, and `BalanceIT` on real nodes of unequal threads, as many as `-Dbalance.nodes` says |
| A snapshot moves, or is dropped under its job | `DatasetsTest`, the harness |
| A retry partitions or scores differently | `ExchangeServiceTest`, `VectorSizesIT`, `MembershipTrackerTest`, the simulation |
| A late, doubled or lost message counts twice | The [simulation](../CONTRIBUTING.md#the-simulation), `DatasetsTest`, `TransportTest` |
| A request that was given up undoes a newer load, also one that compaction has merged | `LateRequestIT`, `PlainChangesIT`, `DatasetsTest`, `UploadCleanerTest` |
| A broken stream or a full disk reads as the end | `ExchangeServiceTest`, `TlsRpcTest`, `RecordFilesTest`, `ExecutionServiceTest` |
| Part of a result shows, or a time-out undoes a commit | `RunTableTest`, the simulation, the harness |
| A deposed leader answers, or a voter forgets a promise | `VoterFailureIT`, `RecoveryQuorumTest`, `FollowerTest`, `FollowerSnapshotTest`, `RatisRacesTest`, [`RaftFaultsIT`](../CONTRIBUTING.md#raft-under-faults) |
| A change of voters allows two majorities, stays half done, or is forgotten | `VotersTest`, `RaftReplicaIT`, `StaleVoterIT`, `FollowerTest`, `TwoLeadersIT`, `RaftFaultsIT` |
| A stage goes wrong when nodes die at its start or end, or a new leader replays it | `MatchFaultsTest`, `EntityFaultsTest`, `CompactionFaultsTest` |
| Old voters, a damaged log or a restored copy replace newer state | `HistoryIT`, `RecoveredIdIT`, `RestoreIT`, `NodeGateTest`, `ForcedStartTest`, `DamagedSegmentTest` |
| `cluster recover` uses a log whose batches were compacted since | `RecoveryIT`, `CheckpointsTest` |
| `cluster recover` under load loses what the survivors hold | `LostVotersIT`, which runs the harness |
| A disk dies or stalls under a running node | `DiskMonitorTest`, `FailingDiskIT`, `BadDisksIT`, which runs the harness |
| A new voter cannot write its log | `FailedRecruitTest`, the harness |
| A replay of the log diverges | `ReplayIT`, the simulation |
| A file is confirmed before it is synced, or on too few machines | `FileStoreTest`, `ResultLossIT`, the harness with `--power-cuts` |
| Repair spreads damage, or counts a copy that is gone | `ReplicaManagerTest`, `ReplicationMonitorTest`, `ReplicaDiskTest` |
| A file stays in one zone, or the status promises too much | `ZonesTest`, `AssessSurvivalTest`, the simulation |
| Files move for ever, or an expired node's late message counts | `BalancerTest`, `ExpireMembersTest`, `ExpiryIT`, the simulation |
| Every copy of a file is gone | `FileStoreTest`, `ResultLossIT` |
| Collection takes a file from a commit or a reader | `ReplicaManagerTest`, `ReadLeasesIT`, the simulation |
| A dead, half-cut or slow link stalls jobs or elections | `FailureDetectorTest`, `LinkMonitorTest`, `LeadershipTransferTest`, `RaftReplicaIT`, the harness |
| A relay is lost, silent or slow, or some traffic bypasses the grid | `RelayTest`, `RelayedExchangeTest`, `GridIT`, the harness with `-Devenmatch.directUpTo=0` |
| A stranger or a client reaches a node's own calls or Raft | `TlsRpcTest`, `PortsIT` |
| The manual's commands do not work | `TutorialIT` and `OperationsIT`, which run those of their pages |
| Input passes a limit, or a name leaves the data folder | `TableReaderTest`, `JsonLinesReaderTest`, `RecordFilesTest`, `TransportTest`, `ReplicaDiskTest` |

### Clients

- Two writers load, replace and delete records in one data set after another. Some loads hold back their last row, and some are killed.
- Three runners start, cancel, read and drop jobs. Jobs are dropped under reads. Data sets are dropped under running jobs, and then loaded again.
- Half of the jobs may [build on an earlier one](../docs/matching.md#later-jobs). Such a job must not start again in full, unless an inherited file is out of reach.
- One client follows each small batch of a further data set with a job that builds on the job before.
- A quarter of the batches and jobs go to two nodes at once under one `Idempotency-Key`, and once more later.
- One client has a job refused under its key, at every node at once, and then loads the data set that was missing. No attempt may run.
- One more writer sends small loads, deletions, replacements and undos for four sources, so that compaction keeps running. Its runner also looks records up in older jobs.
- One client loads, overrides, runs and publishes night after night, while another reverts. A reader for each node asks that node alone for entities, tables and overrides.
- With `--backups`, one client makes backup after backup, and kills a quarter of them.
- A reader asks for pairs by score and by record, entities, reports and `verify`, also before the commit.
- Tables are read by the command line, from one node with or without `Connection: close`, or with `resume` from several.
- A prober for each node asks that node alone for job states, so a deposed leader can give itself away.

The data has two overlapping giant blocks, a long tail of small ones, lists, gaps, several scripts
and awkward ids. A third of the data sets have [many keys a record](../docs/architecture.md#who-owns-a-pair).
A job has up to about a million pairs.

### Faults

An episode waits until a job reports a chosen phase, strikes one or two nodes, often the leader, and
repairs them later. Above five nodes it favours those that do not vote, as gateways are among them.
The second node may fail while the cluster heals from the first. The next episode starts when `cluster status` shows the cluster healed.

| fault | what happens to the node | confirmed by |
| --- | --- | --- |
| `kill`, `pause` | SIGKILL, SIGSTOP | the process's state |
| `wipe`, `roll_back` | It returns with an empty disk, or an earlier copy of it. | the same |
| `corrupt` | Half its stored and scratch files are flipped, cut, swapped or deleted as it runs. | the files changed |
| `corrupt_metadata` | The same for its log and identity, between a crash and the restart. It is wiped only if its identity was hit. | the same |
| `isolate`, `cut_links` | It loses all other nodes or some of them, but not the clients. Two victims still hear each other. | dropped packets |
| `deaf`, `mute`, `unreachable` | It loses incoming packets, outgoing packets, or incoming calls only. | the same |
| `fill` | Its disk is kept full. | a write that fails |
| `restart_all` | All nodes are killed, and up to two are wiped. | as above |
| `too_few` | At most two nodes are spared from being killed, paused, isolated or filled. | as above |
| `storm` | Any nodes fail and return in quick succession, also in the middle of recovering, but keep their disks. | as above |
| `zone` | With `--zones N`, every third episode kills, wipes, pauses or isolates a whole zone, until a new job has committed. | as above |
| `churn` | With `--compute N`, a fifth of N compute nodes is replaced by new nodes about every 13 s, and every third time all are. Clients call these nodes too. | the process is gone |

Every fourth episode has one of the next faults instead, at any phase. It lasts until a job that starts with the fault has committed.

| fault | what happens | confirmed by |
| --- | --- | --- |
| `slow` | The leader's round trips take 1.1 s. | delayed packets |
| `no_calls` | The leader cannot call out on the nodes' own port, while Raft's port works. | dropped packets |
| `port_cut` | The leader and a voter are cut off from the rest on the nodes' own port only. | the same |
| `raft_cut` | A voter is cut off on Raft's port only. | the same |
| `large_packets` | The link of the leader, or of another node, drops packets over 1,200 bytes. | the same |
| `dead_disk` | The file system of the leader, or of another node, aborts. The node returns with what had reached the device. | a write that fails |
| `stalled_disk` | It is frozen instead, so that every write blocks. | `fsfreeze` |

With `--recoveries`, each episode kills three of five nodes and runs `cluster recover`. The third node is killed only once the last three nodes hold every entry and file,
so nothing confirmed may be lost. One killed node returns empty. The other two return on their old logs after a new job has committed, and a second `cluster recover` must take them in.

### What is checked

| claim | check | violation |
| --- | --- | --- |
| A job sees every batch confirmed before it, whatever fails. | Tag records in each batch make a result show its snapshot. | `LOST_BATCH` |
| It sees no batch finished after its id was printed. | The same, against the time of the last byte. | `FUTURE_BATCH` |
| Batches apply once, in the order of confirmation. | All snapshots must be prefixes of one order that agrees with the clock. A batch with an unknown outcome may join it or not. | `BATCH_ORDER` |
| A batch is whole, and each pair is there once with its score. | Every read must equal the oracle's rows, to the last bit, by count and summed hashes. | `WRONG_PAIRS` |
| `undo` takes back one batch, and compaction changes nothing. | A job on the four sources must show them after a number of changes that agrees with the clock and with earlier jobs. An undo must be refused exactly if there is nothing to take back. | `WRONG_PAIRS`, `WRONG_UNDO` |
| Entities and reports match the pairs. | The oracle's components, counts and histogram. | `WRONG_ENTITIES`, `WRONG_REPORT` |
| Readers see nothing or everything. | A row counts as proof of a commit. A failed export must leave no file. | `STATE_WENT_BACK`, `PARTIAL_READ` |
| A read that has begun outlives a drop. | It must finish whole, or with "not now". Resumed tables must join up. | `BROKEN_READ`, `WRONG_EXIT` |
| A publication appears once, with the right lasting ids and overrides. | The last listing must hold exactly the confirmed numbers, in an order that agrees with the clock. Each table must follow from the one before by greedy pairing or by a revert, and no id may be issued twice. | `WRONG_PUBLICATION` |
| A backup has all that was confirmed before it. | The oldest kept backup is restored into a new cluster. That cluster must list those jobs and publications, and give the same pairs for the latest three jobs. | `WRONG_RESTORE` |
| A read of the catalogue is whole and never stale. | It must equal one publication, or one list of overrides, that agrees with the clock and with earlier reads. A retired id may give any whole entity. | `WRONG_CATALOGUE_READ` |
| A key is applied once. | Every attempt gets the first answer, and the last listing holds no stray job. | `APPLIED_TWICE` |
| A job ends once, and no node gives an old answer. | No answer may contradict one that came before it. | `STATE_WENT_BACK`, `REPEATED_JOB_ID` |
| A committed result survives. | Results are read under later faults, and all again at the end. | `LOST_JOB`, `STUCK` |
| A job survives any two nodes. | No job may fail, even with too few nodes. In a third of the episodes with one or two victims, and in all with `cut_links`, a new job must commit within 2 minutes, before the repair. | `JOB_FAILED`, `STUCK` |
| A half-cut or slow link, or a bad disk, stalls nothing. | Within 2 minutes, or `--half-cut-seconds`, a new job must commit, the jobs that were running must end, and `cluster status` must show the node down and another leading. | `STUCK` |
| Compaction goes on under faults. | Within that time, batches must be merged beside a bad disk, and while two nodes are down before a recovery. | `STUCK` |
| A voter that lags does not count. | Under `raft_cut`, `cluster status --wait` must fail, or show another voter in its place. | `WRONG_STATUS` |
| The cluster heals by itself. | Within 3 minutes of a repair all nodes serve, five vote and `under_replicated` is 0. | `STUCK`, `NODE_DIED` |
| Files have three copies, and scrubbing repairs damage. | After `corrupt` and at the end, the disks must come to hold three equal copies of each file, or none. | `BAD_COPIES` |
| Exit codes keep their meaning. | Good input gets 0 or 3, or 4 for a job that did not commit. | `WRONG_EXIT` |
| Garbage is collected. | With `--collect`, the disks must empty once everything is dropped. | `NOT_COLLECTED` |

`CheckerTest` and `PublicationCheckerTest` plant wrong answers in made-up histories and expect the checker to name each.

In the summary, `jobs_under_faults` counts the committed and checked jobs that were running while a
fault lasted, and `jobs_struck` those that were running when one began. `merged_batches` counts the results of compaction that were seen.
[The journal](fault-harness.md) has the results of each release's runs.
