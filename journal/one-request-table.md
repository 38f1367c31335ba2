# One table of requests

## Problem

Six histories held the answers to idempotency keys: receipts, refused batches, undos, drops, jobs and refused jobs. Each kept its keys as text, and was bounded only at 50,000 answers.
With the longest keys and names they passed the 32 MiB that the smallest node allows, and nothing that a user could drop made room again.
Two earlier patches had shortened old answers in place: the unknown ids after 1,000 receipts, and the reasons after 5,000 refusals.

## Design

`RequestTable` keeps each answer encoded, under 128 bits of hash, so it knows its size exactly. Both shortenings are gone.

| question | options | choice |
| --- | --- | --- |
| Which answer goes first? | The oldest of all, or the oldest of the kind that takes most | The latter. With one queue, a script that is refused in a loop would push out every receipt. Old snapshots also do not say in which order requests of different kinds came. |
| How many bytes? | A constant 16 MiB, or a share of the smallest heap | An eighth of the heap, and at least 16 MiB. I first planned the constant, but 50,000 ordinary answers of four kinds already take 23 MB, and large nodes would have kept less than before. |
| Which hash? | 128 bits of SHA-256, or half of that and the XXH3 | The latter. Format 5 kept only the 64-bit XXH3 of a forgotten key, so that must stay computable. An undo's SHA half leaves out the source, which finds "this key undid another source" without the text. |
| What stays of a forgotten key? | A Bloom filter of fixed size, or 9 bytes for good | The 9 bytes. A full filter refuses new keys, and an exact answer cannot be bounded. The smallest node has room for 1.8 million. |

## Old logs

The bound in bytes must not apply while an old log replays. Commands before format 5 do not look at forgotten keys, so a repeat whose answer had gone early would apply twice.
The bound of 50,000 must apply, because those commands did apply a repeat again once its answer had gone. So the count stays a rule of the table, and
`LockedState` trims to the bytes only after an entry of format 6 or later.

## Check

One seeded program ran against the classes of 0.5.0 and the new ones. It applied 280,000 loads, jobs, undos and drops, a tenth of them repeats of any age, with and without the check for forgotten keys.
It then opened the snapshot that 0.5.0 had written, and applied 40,000 more. Each figure is from one run.

| | 0.5.0 | one table |
| --- | --- | --- |
| checksum of all answers and refusals, and the last sequence | | the same, in both parts |
| state with 50,000 answers of four kinds, and UUIDs as keys | 27.4 MB | 23.2 MB |
| the same after 40,000 more requests, trimmed for the smallest node | | 17.8 MB |
| time to apply | 7.2 s | 7.7 s |
| time to open the old snapshot | 1.1 s | 1.7 s |

`OldKeyHistoriesTest` keeps a small state of 0.5.0 with every kind, answered and forgotten.
