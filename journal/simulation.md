# A simulation of the real state machine, scheduler and healing plan

## Problem

Faults on real processes reach a few hundred interleavings an hour. The dangerous cases need three
things at once, such as a rewind, a paused worker and its late result.

## Choice

The parts that decide are free of clocks and threads: the commands, `Scheduler`, `Holdings`,
`LostFiles`, `Healing` and `Audit`. The simulation drives them from one event queue. The parts that
block (the flow's thread, the worker's threads, the store's keeper, Raft) are stand-ins, and
`StageServiceTest` and the fault harness cover the real ones. Running those too would have meant
rewriting flows as state machines, and straight-line flows are worth more.

The log is harsher than Raft: a deposed leader's commands still arrive.

## Results

100,000 seeds passed in 12 CPU minutes. They held 284,000 crashes, 192,000 pauses, 233,000 elections,
93,000 wipes, 93,000 old disks, 30,000 rewinds and 15 million message faults.

It passed on its first run, which proved little. `.ci/remove-safeguards` removes 17 safeguards from a
copy of the code, one at a time, and at first three removals went unnoticed:

| removed | why it was missed | change |
| --- | --- | --- |
| A rewind happens once | A second rewind only costs time | New invariant `OneRewindPerEpoch` |
| A copy goes only if enough others remain | Healing restored the copy before any loss | New invariant `TrimmingLeavesEnough` |
| A result counts only for its own epoch | Old and new tasks had equal outputs | Tiles now depend on the plan; found at seed 3,429 |

All 17 were then caught, as are the three that came later.

A later run of 100,000 seeds failed once, in the simulation itself. At seed 80,754 every machine was
wiped before a file was stored, and the next fault had no machine to pick.

It also excused a repeated request that started a second run after the first was dropped. The fault harness
met that case with real jobs, whose keys now outlast a drop, and the invariant no longer excuses it for them.

The simulation missed another real flaw, found by reading: if a deposed leader told a worker to drop an
attempt, the new leader kept waiting for it. Second attempts at slow tasks hid that, so the run still
ended. `Settles` allows ten minutes, and does not see a recovery that is only slow.

## The long run of 0.3.0

With release 0.3.0, all 100,000 seeds passed in about 6 processor minutes, and all 21 removals of a safeguard were caught.

## In detail, as of release 0.6.0

### The simulation

`SimulationTest` plays the real state machine, scheduler, worker protocol, healing plan and audit on
one thread from a seed. It drops, doubles and delays messages. It crashes, pauses, wipes and rolls back
nodes, and changes the leader while the old one goes on. A fifth of the seeds also play in three zones, with balancing, and with expiry at the first suspicion.
There a zone loses its disks whenever the status says that it may. The flow, the tasks, the disks and Raft are
stand-ins. These invariants hold after every step:

| invariant | meaning |
| --- | --- |
| `OneRunPerRequest` | A repeated request starts no second run; a job's, not even after its drop |
| `OneAttemptPerTask`, `DecisionsStay`, `OneRewindPerEpoch` | What the log has accepted changes only by a rewind, which counts once |
| `AnEndIsFinal` | A committed, failed or cancelled run stays so |
| `CommitIsWholeAndRight` | The kept files equal those of one pass without retries |
| `OnlyFaultyTasksFailARun` | No failure of machines fails a run |
| `CommittedFilesSurvive`, `NoPhantomCopies`, `TrimmingLeavesEnough` | Copies that count exist, and enough of them stay |
| `TrimmingKeepsZones`, `ExpiryLeavesEnough` | No trim takes a file out of a zone, and no expiry leaves it with too few copies |
| `ReadFilesSurvive` | A dropped run keeps its files while it is read |
| `FairWhenCalm` | No worker passes 1.25 times the mean, at speeds that differ fourfold, without faults or with one stalled worker in 24 |
| `Settles` (at the end) | Runs end, files have three copies, and no garbage or partition is left. In zones, all nodes are members again and the status says healed. |
| `ReplayEqualsSnapshot` (at the end) | A snapshot from a random point, plus the later entries, gives the same bytes |

```sh
mvn -q package -DskipTests
"$JAVA_HOME/bin/java" -cp "modules/testkit/target/test-classes:$(<target/test-classpath)" org.evenmatch.simulation.Simulation 0 100000
.ci/remove-safeguards   # removes each safeguard from a copy, and expects the simulation to fail
```

A failure names its seed and invariant. `Simulation SEED 1` plays that seed again.
