# Voters never restart on their own log

## Problem

Raft assumes that a voter remembers what it acknowledged. A node cannot tell that its disk was
restored from a copy, and in a trial of Ratis a restored voter and two lagging ones elected a leader
without an acknowledged write. In the same trial, a wiped voter under its old id had not caught up
after 55 s. The source shows why: the leader's match index for a follower only ever rises.

## Options

1. **Gate the old id.** Start Ratis on the old log, refuse votes until it has caught up, and after a
   restart of everything refuse candidates below the best log. This was the starting design, and was
   not built. A gated node still acknowledges entries under a term that it may have forgotten, it
   meets the match index above, and opening the gate means restarting the server. Wiped disks,
   damaged logs, full disks and `cluster recover` would each need a path of their own.
2. **A new id under a live leader, and the old id for a cold start.** Not built. A node caught in a
   joint configuration is needed under both ids at once, and it has one port.
3. **Never run an old log.** Chosen. Under a live leader, a restarted node is recruited under a new
   id. To Raft its old id has simply crashed, so nothing new needs proving. Without a leader, the
   voters stop, promise a higher *generation*, and found a new Raft group whose first snapshot is the
   replay of the best log. That is one round of Paxos. Creating a cluster and `cluster recover` are
   the same round with another entry rule.

The rule for a safe founding, [since made stricter](restarting-on-proof.md), is in `Census`, and a test checks it against all 3,125 ways for five
voters to be intact, silent, wiped, rolled back or torn. Machines change one at a time, so that four
of the old voters always overlap three of the new. Seats later had to
[change in smaller steps](fault-harness.md#a-voter-that-stays-out-of-date) still.

## What it costs

Every restart of a voter transfers the whole state. With two voters down, a third that restarts
stops the cluster until a fourth answers. No design avoids that one: the three that answer may
include no honest holder of the last entry. Shrinking the group to the three live voters would keep
it going, but then two copies of an entry would count as committed.

## What went wrong

- **Ratis does not check whom a message is for.** A node back on its old port under a new id would
  acknowledge entries for both ids. An interceptor now refuses messages for another id.
- **The first snapshot vanished.** Ratis empties a folder that it has not formatted. The first
  clusters looked healthy, but had lost their tolerance, kept one copy of each file, and could not
  restart. `cluster start` did not notice, because it asked the cluster how many voters to expect.
  The folder is now formatted first, a founder refuses to start without its snapshot, and the tests
  expect the number five.
- **A dead recruit blocked all later changes.** The fault test left a cluster at three voters for
  minutes. Ratis checks its staging time-out only after an election timeout with no events, which
  never comes under steady writes. After 10 s of waiting for a recruit, the leader now holds back
  writes for up to 3.5 s. Stepping down would also work, but would restart the running jobs' drivers.
- **A leader that removed itself stalled a query for 20 s**, once, while it was being drained. Ratis
  closes such a leader under its own lock. A leader now hands over first, and the end of a term fails
  the entry in flight without waiting for Ratis. The cause was read from the source, not reproduced.
- **New generations often split their first vote.** A test once waited over 20 s for a leader. All voters
  stood within a second of starting, and their pre-votes hung on cold connections and then passed together.
  Each split cost an ordinary time-out. Now only the first voter stands early. Netty's first TLS context also
  took 3.5 s, for loading BouncyCastle, so a node with a log makes one while it waits for the others.
  These are the seconds from founding to a leader, for four voters on two cores beside two busy loops:

  | design | seconds |
  | --- | --- |
  | before | 7.6, 7.2, 8.5 |
  | TLS loaded early | 9.7, 6.1, 10.5 |
  | and one early candidate | 4.9, 5.9, 8.0, 5.5, 5.7 |

## In detail, as of release 0.6.0

While a vote moves from one node to another, six nodes vote for a moment, so that any two majorities overlap.
