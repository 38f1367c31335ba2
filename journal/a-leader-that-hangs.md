# Voters call a quiet leader

## Problem

Losing the leader and a worker should cost a job 6 s. If their processes hang, their ports still accept, so [the early election](losing-the-leader.md) did not apply.
Ratis took 4 to 10 s, and the worker another 6 to count as down. Until then reads, saves and the commit waited for it.

## Options

| option | verdict |
| --- | --- |
| Shorter time-outs in Ratis | They are fixed for a server's life, and a busy leader has been silent for 5.7 s. Not built. |
| Voters call a leader that Raft has not heard for 0.4 s, and stand if a majority has had neither for 2 s | Chosen. It costs an idle leader about ten small calls a second. |

The wait is twice the slowest recent answer, from 2 to 4 s. A new leader starts at 4 s and reaches 2 after half a minute, so a takeover that saturates it cannot start a chain of elections.

A member that the new leader has never heard is called after half a second. It is down one heartbeat period after that, and after the last other member's first heartbeat.

## Measured

`benchmarks/slow-and-dead.sh hang` stopped both processes, on eight nodes that shared four cores of a busy machine. Each cell is one run: the seconds over the calm job before it, which took 4 to 7 s.

| seconds into the job | 4803076 | the earlier election | and the earlier verdict on the worker |
| --- | --- | --- | --- |
| 0.5 | 11.1 | 8.3 | 6.3 |
| 1.2 | 13.9 | | 4.3 |
| 2 | 10.7 | 7.2 | 4.2 |
| 3 | 10.7 | | 4.5 |
| 4 | the job had ended | 7.8 | 7.1 |

The later columns also have other changes to the engine. In the second, a voter stood about 2.6 s after the fault and led half a second later.
