# A short chain of calls for `entity` and `match`

## The problem

On one machine, `entity` took 4.3 ms and `match` 11.7 ms, against targets of 2 and 5 ms. On 24 two-core machines with a round trip of 2 ms, they took 30 and 57 ms.
That was under `follow`, with a publication a second, and 1,000 look-ups and 50 matches a second through eight nodes. So the time lay in calls that wait for each other.

## The chain

Round trips of one request, on a node that neither votes nor holds a piece. They are counted from the code.

| step | before | after |
| --- | --- | --- |
| The node's earlier question to the leader ends | half of the next three rows, on a busy node | the same |
| Node to leader | 1 | 1 |
| Pause between two checks of the term | up to 1 ms | the same |
| Leader to voters | 1 for each round in the queue: up to one for each asking node | 1 to 2 |
| After a swap: the catalogue | all of the above again | 0 |
| `entity`: an index block and a page, in two tables | 0 to 4, after the check | 0 to 4, beside the check |
| `entity`, new publication: the edition, and two new layers | 3 | 3 |
| `match`: the filters of `keys`, and then of `rows` | 1 for each block that is not cached: up to 16 keys times the layers | 1 for each 16 such blocks |
| `match`: tiles, `keys`, the sieve, `rows`, and the partners' entities | 2 to 6, after the check | 2 to 6, beside the check |
| `match`, new publication: the edition, the analysis' head, and the outline from the leader | 2, and a whole question | the same |

**The queue at the voters was hidden on one machine.** Rounds begin 1 ms apart, and a voter took one call at a time, for one round. Where a call takes longer than 1 ms, rounds came faster than they ended.
Each node has one question open, so the queue grew with the number of nodes that are asked.

## The changes

**Only change 1 is in the product.** The others alter the path of every linearizable read, and have neither a measured gain nor a run under faults.
They are commits fa579768e, 0fe608098 and 71e65fd70, which the commit after this entry takes back. The column "after" above has all four.

1. A call to a voter answers all rounds that asked before it was sent (`TermCheck.Line`). It still begins after each of them, so the proof is the same.
2. The question names the version that the node knows, and the answer brings the catalogue if that is outdated (`ListIfChanged`). Questions are now shared for each data set, and not among all.
3. `entity` and a small `match` read the known publication while the question is open (`Guess`). No result, failure, warning or byte gets out before the answer. If the catalogue has changed, the read runs again.
   Only a catalogue that was confirmed in the last 200 ms is tried. So under a publication a second, at most a fifth of the guesses are wrong, and none lies so far back that its files are likely to be gone.
   That also bounds the searches that hold memory while no leader answers.
4. For a few keys, the blocks of filters and the small layers that the cache lacks are fetched at once (`HolderProbes`). With a warm cache, no thread is started.

[Asking the holders](asking-the-holders.md) later built change 4 in another way, and has `entity` search all layers at once.

## Measurements

The check of the term alone, in one process: five voters, of which four sleep 2 ms in each call. Each asking node has one question open, and pauses 4 ms on average between two.
Three runs of each build in turn, 1.5 s a row, on three cores that tests shared. The figures are the medians of a check.

| asking nodes | before | with change 1 |
| --- | --- | --- |
| 1 | 2.6, 4.9 and 2.6 ms | 2.4, 2.5 and 4.6 ms |
| 8 | 9.4, 13.6 and 12.4 ms | 4.3, 4.5 and 7.5 ms |
| 24 | 27, 41 and 43 ms | 4.2, 5.3 and 7.1 ms |

A request waits for one and a half such checks, so the queue explains about half of the 30 ms.

**Changes 2 to 4 are shown by counts alone, and no whole request was compared.** A comparison of ten nodes under `follow`, with a sleep of 2 ms in each call, gave no figures: all runs of both builds ran out of their 80 s.
In `TableCostsTest`, ten keys in ten cold layers take over 30 reads, and the asking thread now fetches none of them in turn.

## Not built

| option | why |
| --- | --- |
| Leases, with no question at all | [A pause would make an answer stale](look-ups-without-the-log.md). |
| Several open questions on a node, or calls to a voter | They would save half a question and half a round trip. The leader, on two cores, would serve up to twice the calls. |
| Send a match's keys to the holders of all layers, without filters | One round trip fewer when cold, but a call for each layer, also when warm. |
| Read ahead in `entity`'s layers too | It asks one key, and a node that answers 125 a second has all but the newest layer cached. |

## What stands in the way

A linearizable read takes two round trips: to the leader, and from there to a voter. At 2 ms each, no design with this promise answers in 2 ms. The node could ask the voters itself, beside the leader, which would make it one.
Processor time was not profiled or cut.
