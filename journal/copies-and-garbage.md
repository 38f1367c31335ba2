# Deleting files without a grace period

## Problem

A store deletes garbage and surplus copies. Both go wrong on stale knowledge: a paused writer's
files look orphaned, a late order deletes a copy that is needed again, or a copy that is counted no
longer exists. Any of these can lose confirmed data without an error.

## Garbage

A grace period was rejected, because a pause can outlast any. Instead a file's name starts with its
owner, which the log opens once and closes for ever. Garbage means "the owner is closed, and the
table lacks the file". That can never become false again, so each node may act on it however late.
The leader sends no delete orders and keeps no queue. A file of an unknown owner is kept, so a
table that has lost its history collects nothing. The price is one id per ended owner, kept for good.

## Copies

The obvious design has the leader decide, update the table and send orders. Then a late "copy made"
can follow a trim and leave a phantom, and a late "delete" can follow a repair. Here only a node
changes the table's word on its own copies, in numbered turns. A late or doubled change has an old
number and does nothing. The leader's orders are only advice.

To trim, a node has the other holders verify their copies, and the log then checks that those
witnesses are still holders. The first check stops phantoms. The second stops two nodes that
witness each other from both deleting.

A node cannot tell that its disk was rolled back, so after each start its copies count only once
it has compared its folder with the table.

Each of these safeguards was removed in turn, and a test failed each time: the folder sync, the file
sync, the name in the checksum, the turn, the closed owner in the garbage rule, the ban on
reopening, the witness count, the witnesses' full read, and the comparison after a start.

## Wrong guesses

- A wiped node keeps its address, and would have stored or vouched for files under its former id.
  Calls now carry the id that they are meant for.
- Comparing a folder with the table looked free as a query. But every consistent query writes to the
  log, so an idle cluster would have synced for ever. A node now first asks the leader's own state
  whether a hash of its names matches. A stale yes only delays the work.
- The check before a commit first looked up every file on the leader. It now asks the holders that
  the references name, and looks up only the files that come out short. Past 48 holders it is
  shared among 32 nodes.

## Placement

Fixed groups of three shift everywhere when a node joins. Windows on a ring change two sets per
ring. With four rings, 1,000 nodes have 4,000 of the 166 million possible triples, and a node
writes to 8 peers. With 80,000 files and two of 1,000 nodes dead, 112 nodes share the 480 copies
to be made, at most 12 each. That plan takes 16 to 95 ms on a cold, busy core, because indexes by
holder keep it from reading the whole table.

On six local nodes with 850 MB each and a busy machine, all files had three copies again 9.5 s after
the leader and another node were killed. The wait before healing is 5 s of that.

## Healing many small files

Healing first copied one file at a time and, while a job ran, rested three times as long as each
copy took. That was meant to spare the network, but a small file's time is all waiting: a round trip
and two syncs. With jobs running on a busy machine, 9,915 small files were still short three minutes
after two of five nodes were wiped, many at one copy. Batches also outlasted the order's 60 s limit,
so the leader saw only failures.

Now a node copies eight files at a time, syncs the folder once a batch, and begins no file after
20 s. It rests only after files of 1 MiB or more, and not at all if the order holds a last copy.
Large files still go one by one, because each is held in memory. Two wipes under running jobs
then healed in 24 s, in one run on the same busy machine.

## In detail, as of release 0.6.0

### Writing

A save returns once every copy and its folder entry are synced. The copies go to a *copyset*, which is a small fixed group of nodes.
To form the copysets, the nodes are shuffled into four rings with their zones interleaved. A copyset is one node and its next neighbours in one ring,
so a file's copies are in [as many zones as possible](../docs/deploy.md#zones). In a cluster with [gateways](../docs/architecture.md#scheduling), the gateways and voters get a copy only if no other node would do as well.

A task's file has its first copy on the task's own node. The files of loads, compactions and sub-blocks are spread over the cluster instead:
the writer gives the first copy to each live node in turn, and picks the copyset to which it has sent the fewest bytes.

The writer replaces a target node that fails, or that lags by more than 2 s plus 0.1 s a megabyte. With too few nodes
or zones, or too little disk, the save is refused. Just before a load or a job is confirmed,
every holder is asked whether it still has its copies, and missing copies are made again. Copies on draining nodes do not count.
