# Idle workers take tasks, up to a limit on comparisons

## Problem

The plan gives every worker equal pairs, but machines differ twofold and pairs differ in cost. Moving
tasks evens out time. It also copies more records, and can break the promise of 1.25 times the mean.

## Both designs

Five one-thread nodes ran the night at scale 0.002 (1.33 billion pairs), with
`benchmarks/slow-and-dead.sh`. The slow node was stopped for 20 ms in every 40. The machine's load was
80 to 115 on 32 cores, so times are rough. All runs after each cluster's first are listed.

| design | calm, s | one node at half speed, s | max/mean busy time, calm | the same, slow | max/mean comparisons, slow |
| --- | --- | --- | --- | --- | --- |
| Fixed assignment (commit c4347a1) | 10.4, 8.2, 9.0 | 16.3, 15.1 | 1.05 to 1.08 | 1.69, 1.71 | 1.01 |
| Moving work | 16.4, 7.2, 7.9 | 13.6, 8.8, 8.1 | 1.03 to 1.06 | 1.02 to 1.04 | 1.15 to 1.17 |

With a fifth of 1,000 pretend workers at half speed, moving work took 70.7 s, against an ideal of 66.1 s.
Moving work stays.

## The limit

A worker may take tasks up to 1.08 times the mean, or 1.24 if it is clearly the faster. It may also gain
no more than 0.2 of the mean known so far, because a later stage may be planned as if nothing had moved.

Taking back a task that a worker already holds first needed only 10 ms of gain. In a small cold job
that repeated 4.6% of the pairs, as the task had often just begun. It now needs 100 ms, and both workers
are charged.

On 20 nodes of the same busy machine, calm runs reached 1.18 to 1.21 from a plan of 1.01. The guess was
noise in the speeds of the last few seconds, so "clearly faster" now looks at the whole run. That
changed nothing there (1.20): one node did 129 million pairs in the time that most did 200. Whether 1.10
holds on a quiet machine of that size was not measured.

## Dead workers

Their tasks go into one pool that all workers take from first. Dealing them out at once would need a
guess at everyone's speed.

On 20 nodes, a job took 42.8 s calm and 61.3 s with the leader and one more node killed at 25 s. That
is 1.43 times, but the machine's load rose from 95 to 145 between the two. The survivors were busy for
about 57.5 s of the 61.3 s, and 0.4% of the pairs were scored twice.
