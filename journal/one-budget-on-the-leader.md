# One budget on the leader

## Problem

The [memory budget](one-memory-budget.md) counted tasks and requests, but not what a leader holds for others: plans, the metadata, waiting commands and connections.
Each of those had a limit of its own or none. Eight jobs on one giant block [ended every leader in turn](bugs/several-giant-jobs-end-every-leader.md).

## What is counted

| what | limit | the excess | where |
| --- | --- | --- | --- |
| Runs that have begun | a sixteenth of the heap | waits | `LeaderMemory` |
| Small plans | a sixteenth; each at most a quarter of what is free there | counts as large | `LeaderMemory` |
| Large plans | a quarter, and one run may overdraw it | waits, oldest first | `LeaderMemory` |
| One plan | half of the smallest storage node's heap in tiles, two thirds with its tasks | is refused | `RunPlan` |
| Waiting commands | a 32nd each for short and for long ones | is told to try again | `CommandBacklog` |
| A node's calls for the metadata | 64 commands and 64 queries | waits up to 20 s | `CallLimit` |
| Clients' connections | the limit on open files less 400 or a quarter, and one for each 32 KiB of heap | replaces an idle one, or is closed | `WebConnections` |

Runs, plans and large metadata are also taken off the node's budget, as far as its floors allow, so that its tasks and loads take less.
A tile counts 128 bytes and a task 1 KiB. Both are estimates. Every stage of every flow is counted, so previews, rounds, entity runs and publications need no code of their own.

## Why plans cannot wait for each other

A run learns its size in steps: first its tiles, then each stage's tasks. So runs hold some memory while they ask for more.
Once all holders wait, one of them may overdraw, and it never waits again. The most that is held is thus the quarter and one plan.

Only the eight oldest runs of a kind may go on for long. A ninth that held a large plan would wait for them, and they for its memory. So it gets a large plan only in its turn.

The first version let a small job wait all the same: a leader of `384m` has room to begin seven runs, and seven giants that waited for their plans held it.
Runs with a large plan, or in line for one, no longer count against that room.

It also gave the memory to whichever giant a new leader replayed first, so each change of leader set another job going.
A run now logs once that it has had a large plan, and the others wait until the replay is over.

## Options that lost

None of them was built.

- **Plans as a use that waits in `MemoryBudget`.** A request there gets what the earlier uses leave, which may be less than it asked for. A plan cannot shrink.
- **One line for all plans.** A round of `follow` would wait for hours behind a giant. A plan of up to 1 MiB now asks nobody, and one somewhat larger has room of its own.
- **Fewer long runs.** One at a time would be safe, but slows all ordinary jobs for the sake of a rare one.
- **Failing a run after a few changes of leader.** A leader that ran out of memory looks like one that was killed, and a kill must fail no job.
- **Beginning a run only if the budget has room**, as before. Large plans and metadata now take that room, and small jobs would have waited for them.
- **Closing spare connections at once.** Each exchange and each round would repeat its handshakes. They now last 10 s.
