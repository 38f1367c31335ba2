# Upgrading one node at a time

## Problem

Nodes demanded equal versions, so every upgrade stopped all of them, and the first look-up came 19 s after their start. A node that was upgraded alone marked its folder at once, and could then neither join nor go back.

## Decisions

**The version is in the log, and so is each member's release.** `RaiseVersion` checks the members inside its entry, and `AdmitMember` refuses a release that lacks the version.
So a node that goes back is either seen by the upgrade or kept out after it. A check of the leader's view, before the entry, would leave a gap between the two, and would know nothing of a member that is down.

**Writers ask one number of the process,** `FormatVersion.current()`. Passing it down would touch every writer of every module, and a process is one node.
It rises from the heartbeat's answer, and also when a voter applies the entry. With the heartbeat alone, a follower could apply a new command and then write a snapshot without the new fields.

**New fields are left out, not ignored.** The options were:

| option | verdict |
| --- | --- |
| Readers skip unknown fields | An old voter would apply a command without its new field, and silently differ from the others. |
| A class for each version of a message | Safe, but each new field copies a class and its handlers. |
| `@Since` on the field, which `Wire` leaves out below that version | Chosen. Unknown fields stay errors, so a forgotten mark fails loudly. |

Packed messages have no names, so their reader must know which fields were written. Each now begins with one byte.
The writer's version would be the plain choice for it, but then an upgrade during a run would change the bytes of a result that is made again. So the byte is the highest `@Since` that the message holds, or 0.

**A run keeps to the leader's release.** The flow runs on the leader and its tasks on the workers, so both must be of one release. Tasks and partitions then need no versions at all.
A leader of another release starts the run again. A leader whose release has less than half the threads of another hands over, or the last old node would do all the work.
Pinning a run to the release that began it would spare that restart, but the run could not end once its last worker was rolled.

**A folder's format rises when the node first takes part:** at its first promise as a voter, or when the leader admits it. Asking the seeds first, and going on if they are silent, would strand a node that is cut off for a moment.

A wrong guess: that leaving `identity` alone was enough. With the real 0.7.0, the old release then failed on the file `place`, which the new one had rewritten without a field. That file now waits for the format too.

## The test

`NewerRelease` compiles a next release from this one's sources: a field in the heartbeat, which is packed, a field in every log entry, a command, and a second format of stored files.
`RollingUpgradeIT` rolls three nodes to it, back and forth again, by readiness alone. One client meanwhile loads a record, runs a job and reads all pairs, again and again. No request may fail, and each job's pairs are checked.
The whole cluster going back (`-DgoingBack=3`) passed once, in 167 s on four busy cores. By default only one node goes back, which took 99 s there, mostly for the starts of nodes.

## What still stands in the way

- A full job that spans a roll runs on part of the cluster, and starts again once. A roll back and forth can repeat that.
- Nothing finds a forgotten `@Since` before a release. That needs this test to run against the last release's own jar, which is possible from the next release on.
- Changes to what an existing command does need a test of the version by hand.
