# After a lost leader, act on evidence and leave the time-outs alone

## Problem

Losing the leader and one more machine should cost a quarter of a job, or about 10 s. On 987 real
machines it cost 19 s. But up to six live nodes a job counted as down there, so no time-out could shrink.

## Where the time goes

| step | before | now |
| --- | --- | --- |
| The election | Ratis sleeps for a time-out of 4 to 5 s and only then looks at its clock, so each voter needs up to two. | Voters stand after 4 s, if the leader's port is silent and a majority misses it. |
| The last leader counts as down | After three silent probes, which queue behind those of other members | After one, unless it has been heard |
| A worker that was lost with it | Nothing is redone until it counts as down: about 3.5 s into the term by the probes' timing, or 6.5 s if its port still accepts. | The scheduler gives it up a second after the last other worker has reported. |
| Saving to a lost node, or reading from one | 2 s, then another node | The same |
| Its partitions | Its keys and then its count are made again, each by one worker | The same |

Five idle nodes in network namespaces, as in `benchmarks/cut-links.sh lost`, lost their leader's machine
eight times with each design. An idle leader's last message is up to 2 s old, so a busy cluster needs longer.

| seconds until | before | now |
| --- | --- | --- |
| a new leader | 3.5 to 6.2, mean 4.7 | 2.6 to 5.5, mean 3.3 |
| the old one counts as down | 5.5 to 8.2, mean 6.7 | 3.6 to 6.5, mean 4.3 |

A follower that alone lost its link to the leader for 15 s caused no election.

`benchmarks/leader.sh` stops the leader's process, so its port accepts and the election is Ratis's own.
With the strike at the end of the count, three jobs took 39.3 to 40.2 s, against calm ones of 28 to 29 s.
But the lost worker's open calls were repeated to the new leader, which heard it once and so waited
until it was down. With those calls ended too, one job took 36.4 s against 27.6 s, or 1.32 times:

| seconds | spent on |
| --- | --- |
| 6.1 | The election |
| 1.1 | From the last report until the worker was given up, 4.2 s before it counted as down |
| 0.6 | Remaking its keys |
| 3.2 | Its count task waiting to be handed out, probably because all workers had just filled up with tiles |
| 5.8 | That task, while the others did tiles |

## Not done

- **A shorter election time-out.** A live leader on a real machine was silent for 5.7 s once, and a needless change costs as much as a needed one.
- **Counting silent workers as down sooner.** The scheduler's roll call does the useful part. It applies only to a worker that the leader has never heard, and ends with its first message.
