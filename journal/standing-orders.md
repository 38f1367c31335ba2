# The standing order

## The problem

A client's loop of `run` and `publish` dies with the client, fills the table of request keys, and cannot tell a stale round from a current one.

## The design

The order is a row of the replicated state. The leader runs one *lane* for the rules in force, and one for any next rules. A lane keeps nothing that a new leader could not read from the log.

- **Fencing.** Each `follow` gets an id, and the entries that start, publish and halt a round name it. A stop, a revert or a drop removes the rules in its own entry, so no later step of theirs can apply. No lease or clock takes part.
- **Rounds take no position.** A user's change of the catalogue is refused if another has begun and ended since the client looked. Rounds would have overtaken every `revert` and `trim`.
- **One entry publishes and tidies.** It also drops the order's older jobs, which are known by their request keys. The parent of a user's latest job stays, because that job's entities are made from its parent's.
- **How far behind.** After each entry, the state notes the time of the first change that no started job has. So the figure survives a new leader.
- **A new base is a second `follow` that the cluster places itself.** It shares the catching up and the takeover. It then waits for a change, holding the turn: a publication without a change would be the one that a user's `revert` takes back.
- **The comparison runs beside the rounds too** (`EarlyComparison`). Adding the changes of the publications since then is not enough. A record that joins an entity as its first changes the rows of members whose ids stay, so all members of the named entities count.
- **Rounds are optimistic.** `publish` used to have the holders read the search index, the entities and the times before it built on them, which grows with the catalogue. A round now does so only after one has failed. By hand, large tables are only asked for by name, and read through after a failure.
- **Folds.** Those of the job's tables and those of the entities and editions are runs of the order. The next round takes one that has committed as an input.

## Figures

From `benchmarks/current.sh --scale 0.00002` (21,873 records), with five cold nodes on four cores of an overloaded machine, so only the counts carry over:
a round of one record took 10 log entries, its load included, in each stretch of 40 rounds, and 0.48 s in the third. That is half the target's entries, so the three runs were not joined into one.
A day of 30 s, in which the leader and another node were killed, passed the audit against full jobs.

## Overlapping rounds

The next job could run while the last one is published. If a job takes J and the rest P, with P the longer, a change waits 1.5 (J + P) on average in a plain loop.
With one job ahead it waits 2.5 P, which is more unless J exceeds two thirds of P. Starting that job just in time gives J + 1.5 P, and so gains J / 2 at best, for more rounds and so more processor time.
So it was left out at first. It was [built later](rounds-on-a-large-cluster.md#overlapping-rounds), for the sake of the longest wait and of the rate.

## What a second `follow` is compared with

Its first publication is compared with the latest, as `publish` would. If the order is halted, it is compared with the halted order's base instead, or the same limit would pass what it has just refused.
