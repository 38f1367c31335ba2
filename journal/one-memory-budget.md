# One memory budget for a node

## Problem

Each part of a node took its own share of the heap, and nothing added the shares up. In the heap of a `512m` node, about 248 MiB:

| part | its share, MiB |
| --- | --- |
| Tasks, partitions and cached values | 136 |
| Three loads, their two chunks in flight, and pieces read ahead | 48, 32 and 31 |
| Parquet readers | 49, and up to 148 for one large page |
| Two exports and three look-ups | counted, but never in bytes |
| The metadata | up to 62 |

That is 358 to 457 MiB without the requests. We knew it from reading the code, not from a dead node.

## Designs

Only the last was built. The others fail on paper.

1. **Cut the shares until they add up.** A job alone would lose over half of its memory, for work that is mostly absent.
2. **One fair semaphore of bytes.** It deadlocks: a load holds its bytes while it waits for a piece, the piece for a Parquet
   page, and a Parquet reader for a chunk's turn. An export that lasts an hour would also stop every task behind it.
3. **A guaranteed part for each use, and a pool for the rest.** It cannot deadlock, but one of everything takes 136 MiB of the 186, and idle guarantees
   help nobody.
4. **Ordered uses with nested floors**, which is `MemoryBudget`. The uses have an order, and a holder waits only for a later use.
   Each use, together with all earlier ones, leaves the floors of the later ones free. Work that can last, such as a load, an export or a job's
   partitions, comes first. So it can never take the memory that a task, a chunk or a look-up needs, while a task may borrow all that it leaves idle.

The old shares live on as each use's limit, so a job or a load that is alone gets what it got before. `TaskMemoryTest` checks that for heaps from 123 MiB to 60 GB.

## Why it cannot deadlock

A request is sized to what the earlier uses leave, which is at least its floor. So it waits only for holders of its own use or of later ones, and by induction
from the last use they all end. The order is the same on every node, which covers a load that waits for a piece on another node.

The first draft had a deadlock all the same, which we found while writing the proof down. For fairness, the bytes of a waiting request are kept from younger requests.
A load waited for pieces to end, a piece asked for a Parquet page as large as all that was free, and the load's claim kept the page waiting.
A request is now also sized by the claims of older requests of earlier uses. `aLargeReaderIsNotKeptWaitingByALoadThatWaitsForIt` fails without that.

## What the budget does not know

- **Sizes are estimates.** In a heap under 256 MiB a chunk counts for a sixteenth of the heap, less than it may take, or the floors would not fit.
- **A request beyond its floor may be granted less than it asked for**, when loads, exports and partitions hold the rest. It then has all that waiting could bring it.
  Making it wait for them would let one slow upload stop a job.
- **A task's `needs` is never refused**, even beyond the capacity. Those figures are upper estimates, and jobs that pass today would fail. The task runs alone with
  everything, and fails only if it does run out. Parquet pages and components of entities know their size, and are refused at once.
- **Relays, the decoding of other nodes' look-ups and the warm-up** reserve nothing. They live in the quarter outside the budget. So does the metadata, up to an eighth of the heap. [The rest of it is reserved](one-budget-on-the-leader.md), as far as the floors allow.

## A task can still end its node

Java has one heap, and throws `OutOfMemoryError` in whichever thread allocates next. A reservation is a promise that the JVM does not enforce.
So a task that takes far more than it announced, between two of its checks, can still leave one of Raft's threads without memory, and the node then exits.
Only a second process for tasks would close that, at 232 MiB for its JVM. `OutOfMemoryHandlerTest` keeps the case as a known issue.
What is gone is the way there without a faulty estimate: many kinds of work, each within its share.

## Checks

`MixedWorkIT` runs two CSV loads, four Parquet loads with pages of 30 MB, two jobs, an export, `verify` and a look-up at once, three times each, on three `512m` nodes of four threads.
No node ends, and none logs an `OutOfMemoryError`.
The code before the budget passed it too, in one run. So it shows that the new waits stall nothing, and not that a node was saved.
That the reservations stay within the capacity is shown by `MemoryBudgetTest`.

`dedupe` matched 129,339 real records in a heap of 248 MiB on four cores of a busy machine, before and after in turn, with equal matches:

| | seconds | processor seconds |
| --- | --- | --- |
| Before | 32.5, 25.8, 26.9 | 69.1, 71.5, 71.5 |
| With the budget | 29.9, 27.6, 27.6 | 71.4, 73.1, 73.5 |

That is 2 to 3% more processor time in each pair, and we have not found out whether the budget causes it. A first pair, which also made the caches of classes, is left out:
the old code was stopped at 40 s in it, and the new took 33.
