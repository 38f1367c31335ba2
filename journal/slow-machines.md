# Slow machines are judged against their peers

## Problem

0.7.0 knew up and down. A leader whose syncs took a second made every load take 10 s for good, and the status said healed. A follower with slow syncs or reads made a job of 0.7 s take 11.
Reads and saves waited a fixed 2 s before they tried another node, and most faults stay just below such a limit.

## The design

Two layers, as they act on different time scales.

| layer | acts after | on |
| --- | --- | --- |
| Each node hedges (`HedgeDelay`) and remembers who lost (`Doubts`) | 10 or 50 ms | its own reads and saves |
| The leader judges (`Vitals`, `OutlierJudge`) | 4 to 6 s | the lead, tasks, and everyone's reads and copies |

The verdict sets the same flag as a clean stop does, `Peer.avoided()`, so there is one way to take work from a node.

| choice | instead of | why |
| --- | --- | --- |
| Every node times the same small probes | the times of real syncs and reads | Real ones differ in size and in cache hits. An avoided node has none, and could never show that it has recovered. |
| A node times its own waking | the leader timing calls | The leader may be the slow one, and to it everybody looks late. |
| Eight times two thirds of the peers, above a floor | a fixed limit | Load on all makes nobody slow. The rule also caps the slow at a third. |
| Own collections and heavy disk traffic are taken off | raw times | Load follows the work: a leader that is slow from leading would pass the lead round for ever, and a job's busiest disk would lose its tasks. |
| Probation doubles with each early relapse | a fixed wait | A volume with burst credits is sound whenever it is idle. In the test such a node returns fewer than nine times in 15 minutes. |
| Early hedges are rationed to a tenth | no limit | Under overload every transfer is late. |
| A save hedges only once one copy is stored | at once | Until then the delay may be the writer's own. |
| The loser of a read is left to end | interrupting it | An interrupt closes its TLS connection. |

Only the chosen forms were built.

## Figures

Six nodes and their client shared four cores of a busy machine, with 100 `entity`, 4 `match` and 2 loads a second, and one small full job after another. Each fault lasted 20 s and ran once, and every answer was checked.
Cells give the slowest 1% in seconds. With so few requests that is the slowest one, except for `entity`.

Each cell has 0.7.0 over the whole fault, then the new design over the whole fault, and in bold its requests from the tenth second on.

| fault | `entity` | `match` | load | job |
| --- | --- | --- | --- | --- |
| none | 0.09; 0.12; **0.09** | 0.23; 0.17; **0.17** | 0.45; 0.31; **0.29** | 1.1; 0.9; **0.8** |
| the leader's syncs take 1 s | 0.03; 0.14; **0.06** | 2.9; 0.21; **0.10** | 13.4; 3.6; **0.30** | 23.5; 7.5; **0.8** |
| a follower's do | 0.03; 0.06; **0.06** | 0.16; 0.13; **0.13** | 4.1; 0.40; **0.28** | 11.4; 1.0; **0.9** |
| a follower's reads take 0.3 s | 0.02; 0.07; **0.07** | 6.8; 0.27; **0.11** | 0.67; 0.73; **0.20** | 10.9; 5.3; **0.8** |
| the leader runs a tenth of the time | 1.8; 1.1; **0.07** | 1.4; 1.3; **0.27** | 4.3; 2.8; **0.28** | 10.4; 8.4; **0.8** |
| a follower does | 0.02; 0.05; **0.05** | 0.91; 0.45; **0.45** | 1.4; 0.28; **0.28** | 4.0; 3.5; **0.7** |
| a follower is frozen (an earlier build) | 0.07; 0.06; **0.06** | 0.18; 0.27; **0.11** | 2.2; 0.33; **0.33** | 5.6; 3.7; **1.0** |
| the leader is frozen (an earlier build) | 2.9; 2.8; **0.04** | 6.1; 3.0; **0.06** | 5.6; 3.5; **0.25** | 6.3; 4.6; **0.9** |

From the tenth second, all are within twice their calm times but one: the slowest of 40 `match` requests beside a follower that seldom runs. We did not find its cause; an earlier build had 0.30 s there.

What each layer gains alone shows in two rows. Hedging alone kept a load at 0.33 s beside a frozen follower, from the first second.
In the earlier build the judge missed the slow reads, and hedging alone brought `match` from 6.8 to 0.9 s and the job from 10.9 to 6.3 s. The judge then brought them to 0.11 and 0.8 s.

Five small nodes on the same four cores were also overloaded: by a burst of clients that hang up, by 1,000 `match` requests at once, and by 800 loads at once. No node was called slow, and the leader stayed.

### With rounds

A later run had a followed data set of 60,000 records in place of the full jobs, with one change at a time. Six nodes and the client shared four cores, at 200 `entity`, 10 `match` and 10 loads a second, which is a fifth of the target's reads.
Each fault lasted 20 s and ran once, and all 101,000 answers were right. Cells give the slowest 1% in seconds over the whole fault, and in bold of what ended after its tenth second. For rounds that is the slowest one.

| fault | `entity` | `match` | load | round |
| --- | --- | --- | --- | --- |
| none | 0.04; **0.04** | 0.08; **0.06** | 0.14; **0.14** | 0.9; **0.8** |
| the leader is killed | 0.49; **0.04** | 0.53; **0.06** | 1.2; **0.19** | 2.7; **0.8** |
| it gets SIGTERM | 0.16; **0.02** | 0.19; **0.04** | 1.2; **0.13** | 2.9; **0.4** |
| it is frozen | 2.8; **0.07** | 2.9; **0.10** | 3.5; **0.16** | 7.4; **1.0** |
| its syncs take 1 s | 0.19; **0.02** | 0.26; **0.14** | 4.4; **0.10** | 6.4; **0.6** |
| it runs a tenth of the time | 4.0; **0.03** | 3.1; **0.27** | 5.6; **0.72** | 7.2; **7.2** |
| a follower is frozen | 0.05; **0.06** | 0.10; **0.10** | 0.17; **0.19** | 6.0; **0.9** |
| its syncs take 1 s | 0.06; **0.05** | 0.12; **0.07** | 0.28; **0.14** | 1.2; **0.8** |
| its reads take 0.3 s | 0.03; **0.02** | 0.04; **0.04** | 0.12; **0.09** | 2.7; **1.3** |
| it runs a tenth of the time | 0.02; **0.02** | 0.26; **0.03** | 0.08; **0.07** | 0.7; **0.6** |
| a node without a vote is frozen | 0.04; **0.04** | 2.1; **0.06** | 0.14; **0.11** | 5.7; **0.7** |
| it is killed | 0.07; **0.04** | 0.11; **0.08** | 0.26; **0.13** | 1.2; **0.5** |
| two followers are frozen | 0.06; **0.06** | 0.53; **0.09** | 0.18; **0.11** | 3.6; **0.5** |

No change waited 10 s. The mark of twice the calm time from the tenth second is missed beside a leader that seldom runs, whose backlog ended just after it, and by 0.02 s in `match` when its syncs are slow.

Overload was tried on the same cores, with five nodes of `512m`. 1,000 `match` requests, 800 loads and 200 data sets at once were all served, with no election and no wrong answer.
**Ten times the look-ups did not keep the throughput.** Callers who hung up after a second got 270 to 360 answers a second, where 500 were served before and after, and none was refused. Each caller who gave up cost a new TLS handshake, and the client shared the cores, so it never reached ten times the rate.

## Wrong guesses

- The first allowance for a node's own traffic was 20 ns for every recent byte. A few megabytes a second then excused reads of 300 ms, and that fault was never named. Only traffic beyond 10 MB/s counts now.
- We let a commit skip its call to an avoided holder of inherited files. A silent node is avoided too, so its copies would have counted. Every node that is up is asked.

## A dead link under overload

A link counted as dead only after both ends had been on time for a whole time-out, which steady overload prevents. The time in which both ends are on time is now added up for each reported link.

## What is left

- A node behind a slow network, with round trips under 0.4 s, is not named. Only hedges get round it.
- Partitions in scratch files on a stalled disk hold their readers up to 20 s.
- Reads over 256 KiB are not raced, as the second buffer is in no budget. They move on after 2 s.
- A client that calls the slow node itself still waits for it, as the node stays ready.
