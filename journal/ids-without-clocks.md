# Ids without clocks

A history can fork at any start, since a folder that was put back looks like one that was not. Neither side may then give out a number of the other.
Up to release 0.7.0, numbers skipped to the clock, and [one wrong start](bugs/fast-clock-repeats-ids.md) ended that protection.

| option | why it lost |
| --- | --- |
| A fixed step | Both sides start from the same backup, and take the same step. |
| The clock, and a fixed step if it is behind | The same, whenever it is behind. |
| A step only when the cluster's id changes | Folders that are put back keep their id. |
| A count of recoveries in place of the clock | Two recoveries that know nothing of each other would tie, and neither could take in the other's nodes. |
| Random ids | Owners of files, lasting ids and `--since` need numbers that rise within a history. |
| **A random step** | Chosen. |

| number | step at a start or restore | at a forced start | limit | room for |
| --- | --- | --- | --- | --- |
| Runs, and so job ids and lasting ids | 10^11 to 10^12 | 10^14 more, and at least to the generation | 18 digits | a million starts |
| Positions | a hundredth of that | a hundredth of that | 2^53 | 800,000 starts |
| Publications | 10^11 to 10^12, at the first change after a restore or recovery | the same | 2^53 | 10,000 restores |
| Forced generations | | a million steps of 10^8, fewer as they run out | 2^32 steps | thousands |

Two sides that each give out n numbers meet with a chance of about 2n in 10^12: one in 50 million for 10,000 runs. A side that does not skip at all never meets the other.

`LostHistories` needs more than different numbers. It holds the files whose numbers are below the recovery's. So a forced step exceeds 100 restarts of the lost side, and the generation, which nodes remember, puts it above every known recovery.
The clock still orders two recoveries that know nothing of each other. It is clamped, so that neither 1970 nor 2200 can break a bound.

Positions now outgrow the 12 hexadecimal digits of an upload's id, so wider ones get a mark that sorts last. The table of skipped positions keeps 1,000 gaps and then joins the oldest, since a forgotten gap of this width would let other clusters' positions in.
