# What readers of the catalogue are told, and what they hold

## An entity that a source has left

`merged --source S --since N` wrote nothing for a living entity that S had left, so that library kept its withdrawn holdings.
The test's model had the same gap, as it repeated the code's rule. The new test states the purpose instead: the changes since N turn the export at N into the latest export. It failed for all four seeds.

Sending the entity with its remaining members would leave the library a record that it does not hold. So the entity comes as a deletion. The id still lives, so the deletion names no successor.

## A limit on stored exports

Each `merged` request stores its records. The log entry that starts the run now counts the others, so requests on different nodes cannot pass the limit together.
A limit in bytes was not chosen, as the size is known only after the run. Whole and partial exports count apart, or libraries that fetch their changes could starve the nightly export.

A plain GET had no reader's name, so its export stayed for a minute after the answer. With a limit of eight, that would have allowed eight requests a minute. The node now names such a reader itself, and releases the export.

## Look-ups on a job

Each look-up wrote a log entry to hold its job, and each of its queries waited for another entry.
Holding nothing would let a drop break an answer that has begun. Instead, a query asks whether the hold was already renewed in this tick, in which case the entry would change nothing.
The look-ups' usual queries now go [without the log](look-ups-without-the-log.md). Named readers, such as the command `pairs`, still write an entry for each request.

A job's entities are paged by entity. An entity's first record is now found in one page, and any other record still takes a scan of its part. An index by record would cost every job, and a publication has one already.

On one node with five million records, on four busy cores, the medians went from 55 to 44 ms for an entity, from 101 to 33 ms for a record's pairs, and from 252 to 146 ms for `explain`.
The earlier figures are of six requests on a colder node, so part of that gain is warmth. The changes were not measured one by one.

## Published entities: the target is still not shown

`LookUpLoad` now speaks HTTP over bare connections, as its old client cost more than the nodes did.
Commit 2fae6f18 checked the leader's term every 2 ms instead of 5, to leave more of the 20 ms. The figures here and those of the [index](search-index.md) are from that build.

Five nodes and the client shared four cores, at a machine load of up to 90. The first four sets of 50,000 look-ups cost the nodes 1.7, 1.1, 1.0 and 0.66 ms each.
The queue grew to 22 s, and stopped growing in the fourth set. The run was ended before the part with a job. An earlier run at 5 ms had reached 0.62 ms.
The shorter gap showed no gain, and was taken back. Even warm, 5,000 look-ups a second take over three cores, so only a run on the target's ten cores can settle the slowest 1%.
