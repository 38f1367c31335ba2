# Limits that were listed as bugs

Release 0.7.0 had 45 tests that were expected to fail, and its README spent over half of its words on them. They mixed three things: bugs with a fix, inputs that no program can tell apart, and missed targets. A reader could not see which ones to fear, and an expected failure guards nothing, as it passes for any wrong answer at its one assertion.

## The choice

Where two situations look the same to the system, the manual now states what it does, and an ordinary test asserts that.

| case | why no fix exists | the test now asserts |
| --- | --- | --- |
| Old voters start out of reach of a forced recovery | To them, the recovered voter is dead. | They go on under the old id, which no new connection file accepts. |
| A lone former voter has a rolled-back disk | It misses no more members than the cluster can lose. | It serves its own state. Another test shows it stopping once a better informed node answers. |
| A drop on disks too full for a checkpoint | The drop must free room first. | The files go. An existing test had that already, so the expected failure was deleted. |
| Another program takes a voter's last blocks | Nothing can free them. | The voter confirms nothing. |
| All nodes starve for 30 s | Slow and dead look alike. | They count as down. |
| A leader is 0.3 s from all others | That is within the stated 0.4 s. | It is not in doubt. Judging nodes against their peers would change this. |
| `verify` and a planted pair | A sample has an error rate. | It vouches for the counts and the sample. |
| A component beyond half a heap | It is a clean limit. | The refusal names `--memory`. |

The dead link under overload has a design, so it stays an expected failure.

## A folder in another place

Format 7 told a copy from its original by the inode and creation time of the folder's lock. That let an original change its address without a flag. But a disk image keeps both, so a drill from an image could act on the live cluster.

Other marks fail the same way: a machine id is cloned with the image, and changes under a container that is no copy. So the mark is gone. Any folder with another address, or without one of its seeds, needs `--moved` or `cluster restore`. A moved folder always takes a new node id, since its original may still start.

The price is one flag after a real change of address. Nodes that are addressed by name pay nothing when the name's address changes.
