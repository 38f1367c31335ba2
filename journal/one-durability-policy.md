# One durability policy

## Problem

Nine nodes in three zones lost the leader's zone in a job. The zone came back, `cluster status --wait` returned, and the zone with the most votes was taken away.
Release 0.5.0 was then without a leader (`benchmarks/fleet.py zones`). Reading showed that five places each had their own idea of zones:

| place | what it did |
| --- | --- |
| The writer | Preferred nodes that had not just failed it to a second zone, so three copies could land in one zone |
| The commit | Counted copies only |
| The trim | Wanted any three other holders, so a late order could delete a zone's only copy |
| The choice of voters | Evened out the zones, but nothing waited for that |
| The status | Counted copies and voters, and knew no zones |

## What a confirmed file needs

| option | verdict |
| --- | --- |
| A copy in each of three zones | No load or job would end while a zone is down. |
| As many zones as the writer sees alive | A false suspicion lowers the bar, down to one zone. It serves as the bar for *healed* instead. |
| Two zones whenever the members are in three | This was my first rule. With zones of three, one and one nodes, two lost machines would stop all writes, and no number of copies makes that cluster's votes survive the large zone. |
| **Two zones if the members can hold five votes with at most two in a zone** | Chosen. Such a cluster has at least three nodes outside each zone, so two lost machines never stop a write. |

The replicated state does not check zones, because old logs must replay as they did. A trim is made safe without a new command: the node names exactly three witnesses
that keep the file's zones, and the old rule already refuses the trim if one of them has stopped being a holder.

## Votes while a zone is down

Leaving a dead voter in the lost zone would keep any zone from holding a majority. But the cluster would then survive only one more machine, and a restarted voter needs a new log anyway.
So the votes move, and the status says that no zone may go.

## What "healed" means

A lost zone's nodes expire within seconds. If `--wait` looked only at members, it would return just after an operator has started that zone's nodes and before they have joined.
So a cluster that could survive a zone with its expired members, and cannot without them, is not healed. That is the only use that the status makes of expired members.
`under_replicated` now includes files in too few zones, so that an existing monitor does not see a healed cluster early either.

The status needs the worst file. The table now counts files by their list of holders, so that takes no pass over the files.
With 1,000 members and 500,000 files in 8,560 lists, one answer took 9 ms of processor time on the busy machine.

## A zone lost in a job

The first run on nine nodes took 1.80 times as long as a calm job, and 0.5.0 took 1.68 times. I suspected healing. The log showed 6.3 s without a leader instead, of the 8.2 s lost.
Two of the three remaining voters had stood 0.46 s apart, and the leader came only in the term after that, a whole time-out later. With three of five left, a candidate needs every vote.
A voter now first asks the others for their terms and logs, and does not stand if it cannot win.

| build | calm job | job that loses the leader's zone | a second zone, as soon as `--wait` returns |
| --- | --- | --- | --- |
| 0.5.0 | 12.7 s | 21.3 s, or 1.68 times | No leader |
| The policy | 10.3 s | 18.5 s, or 1.80 times | Healed 13 s after the first zone's start. The second zone went with its disks, and the old result and a new job were exact. |
| And the check before standing | 8.5 s | 9.0 s, or 1.06 times | Not run |

Each row is one run of `benchmarks/fleet.py zones --scale 0.002 --nodes 9` on four cores of a busy machine. The survivors inherit the lost nodes' cores there, which real machines do not.
A split vote depends on timing, so the last row does not prove that it cannot recur.
