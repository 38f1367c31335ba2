# No implied position

## Problem

Release 0.5.0 gave a change without `position` the position from when its connection was opened or last answered. That took
`LastExchange` (socket buffers), `PositionHistory` (two clocks), `DatasetPositions` (up to eight calls to the leader) and a list of four proxy headers.
It still lost data. A proxy that ends TLS, adds no header and connects late held a replacing load, and the old dump replaced a newer one with status 200.
[The first fix](bugs/change-without-position-undoes-newer.md) had already shown that such a proxy sends the very bytes of a new `curl`.

## Options

| option | verdict |
| --- | --- |
| More inference | No rule can tell two requests with the same bytes apart. |
| Answer 428 without a position, and let `position=any` waive the order | It also stops the first load and parallel loads of new ids, which can undo nothing. The waiver would be pasted into every script. Not built. |
| Count the change as older than all others | Chosen. It is what a proxy that named itself already got, so the log needs no new rule. |

The cost is the one for which this fix was once undone: a script must read a position before a second replacing load, a deletion, an undo or a drop,
and before any load into a source that has had one of those. Three of six older reproduction scripts that I ran stopped at a 409 in their set-up,
and passed once they sent a position. So the 409 now spells out the next request, and a test sends what it finds in the message.

## The cluster's id in a position

A position of a restored copy must not work at the original. It used to get a 409 with a new position there, and a client that followed the manual then went on in the wrong cluster.
It now gets 421, without a position. Only the last of these forms was built.

| form | verdict |
| --- | --- |
| Text, such as `ID.41` | Exact, but every program that formats the position as an integer breaks. |
| 17 bits of the id above 46 of the sequence | One pair of clusters in 131,072 collides. Worse, jq 1.6 and JavaScript round numbers above 2^53 in silence. |
| The same in 53 bits | The sequence skips to 10,000 times the epoch second at each start of all voters, and so takes 45 bits. That leaves 8 for the id. |
| The sequence plus a hash of the id, modulo 2^53 | A foreign position reads as a random number. But a sequence of 1.8 × 10^13 lies above one random number in 500. |
| The same, and the state keeps the ranges that starts skipped | Chosen. Only numbers that the sequence really had are accepted: one in nine billion after a million changes. |

My first guess was that a sequence is small. The skips made that wrong, and they must stay, because a rolled-back set of disks keeps its id.
The state keeps the widest 100 ranges. Dropping one only accepts more numbers, so a cluster never refuses a position of its own.

The check is one read at the leader for each new position that a node sees. A change without a position now needs no extra call, where it took two or more.
