# Silent compute nodes: make their partitions again at once

## Problem

With one of 24 compute nodes falling silent every 3 s, a job of 10 s took 16 and 68 in 0.7.0. The workers mostly waited, for two reasons.

- A stage that reads from every worker waits until each silent one counts as down, which takes 6 s. By then two more are silent.
- The failure detector took three late members for overload, whatever the cluster's size, and stretched its time-outs to 20 s. Vanished nodes kept each other up.

## The detector

Overload now needs more than a twentieth of the storage nodes, or a third of all members, and at least three. A new suspect is called before all other checks: at 1,000 members, five losses a second had starved its first call.

## Two designs for the partitions

**Make them again early.** The scheduler knows when it answered a worker, and so when the next message is due. That is a sharper clock than the heartbeat, which the leader holds for a second.
A compute node is given up once it is 0.3 s overdue, and twice as late as it and two thirds of the workers have lately been. A mistake costs only repeated work: the node gets its place back with its next message, and more time in its next pause.
Storage nodes keep the slow path unless they are already avoided, as a long collection must not unbalance a calm job.

**Keep them off the workers** (the commit "Copy a compute node's partitions to a storage node", and its revert). A task ends only when a storage node has a copy of its output, and that copy stands in when the maker is lost. It had the early detection too.

`benchmarks/spot.py silent --nodes 29 --scale 0.008 --memory 1g` on 32 quiet cores, one cluster for each design, with the first loss after 3 s:

| design | calm job, s | with losses, s |
| --- | --- | --- |
| make again early | 8.1 | 7.8, 7.7, 9.2 |
| copy to a storage node | 7.7 | 20.9, 32.9, 20.7 |

The calm job was each cluster's second, and not fully warm.
The copies cost nothing that we could see at this size, against our guess. The loss has a cause that could be mended: the log shows readers that were late with their fetches for up to 20 s. By the code, a reader that already has the maker's address is not told of the copy.
We did not mend it. At best it would tie, and it sends every partition to the few storage nodes, whose disks and links already limit such a cluster.

At scale 0.002 the job took 2.5 s on these cores, and ended before the first loss. That run showed nothing.

## The result

The same command, with the first loss at a random moment in the first 3 s. Calm and disturbed jobs alternate on one cluster. Every result was checked.

| | calm jobs, s | with losses, s |
| --- | --- | --- |
| before | 7.5 | 43.7, and the run was cut off in its second |
| now | 7.6, 7.1, 7.4, 6.6, 6.1 | 7.9, 7.5, 7.3, 6.2, 6.6 |

Each disturbed job took 0.95 to 1.08 times the calm one before it, and met about two losses. The detector's share and the early remaking were not measured apart.
No node that ran was called slow in these twelve jobs.

The later calm jobs had a max/mean of 1.22 to 1.24 comparisons, against 1.17 at first. The previous job's victims are probably forgotten during them, and any change of members lifts the limit on taking work to 1.24.
Far longer jobs, in which a lost node holds more partitions than can be made in 3 s, were not measured.
