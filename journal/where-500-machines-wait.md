# Where 500 machines wait

## The questions

[On 500 machines](a-night-and-day-on-1000-machines.md) a full job took 40 to 54 s, and the slowest 1% of a calm day's changes waited 19 s.

1. How much slower is the full job than 0.7.0's on the same machines, and is that the tables, the bytes, the leader or the tails?
2. What does a round wait for: stages in a row, single slow machines, relays, or upkeep?
3. What do the mends gain, old and new in turn?

One machine cannot answer. A hundred local nodes starve each other, and gave waits of 40 s that were their compilers'. Ours cannot delay packets either, as its kernel has no `netem`.
Relays begin above 256 members, and so does the machines' delay of packets to quiet peers. So the smallest cluster for the first two questions has about 270 nodes. A second visit of that size shows what the first mends leave, while there is time for more. The third question needs the 500 of the targets.
