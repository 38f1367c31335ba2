# A slow restart, and a slow healing

Both delays were seen once. All figures are from four cores of a busy machine.

## No leader for 12 s after a restart

One voter of a new group had a first election time-out of 0.5 to 0.9 s, so that it would stand before the others. Seven restarts did not repeat the delay, but in the two logs that I read, the first round had timed out after 0.7 and 0.9 s.
The source of Ratis shows why: that time-out also limits each round, until the server has seen a leader. If votes take longer, the candidate starts rounds for ever, and each granted vote keeps another voter from standing.
That fits the delay, though its own log is gone.

| option | verdict |
| --- | --- |
| A longer first time-out | Not built. It delays every start, and only moves the limit. |
| Equal time-outs | Not built again. The voters stand together and split the vote. |
| The first voter stands as soon as a majority runs, with the usual rounds of 4 to 5 s | Chosen. `SlowVotesIT` elects a leader with votes that take 1.2 s. |

## A paused voter took 31 s to expire

I suspected the replacement of the voter. With almost no data, four pauses took 14 to 18 s. At scale 0.0005, eight of eight took 31 to 35 s, although in the log that I read the vote had moved after 12 s.

With that much data the balancer moves files. A move ends with a trim, which asks the other holders to verify their copies, and allowed them 30 s.
A node has one routine order at a time, so a node that had asked the paused one healed nothing meanwhile. The vote had no part in it.

A shorter limit would fail sound holders of large files, and a second order for each node would double the load of healing. The call now ends when its node counts as down, as calls for further copies already did.
Three pauses at that scale then took 13.5 to 14.2 s.
