# Entities by contracting stars

Entities are connected components over up to 900 million records. On 1,000 machines an all-to-all
costs seconds whatever it carries, so the number of exchanges matters more than their bytes. Nearly
all components are tiny, yet a chain or one giant component must still finish.

## Options

- **Passing the least id to neighbours** takes as many rounds as the longest chain.
- **Alternating large-star and small-star** has a logarithmic bound, but moves every edge twice a
  round until nothing changes, including the edges of components that were finished at the start.
- **Contraction** was chosen, and is the only one that was built. A result file's matches become
  stars. Only the labels of stars that share a vertex go on to the next level, so finished components
  drop out at once. At first, answers then travelled back through the levels.

On the generator's night with 1.8 million records, the files gave 1,690,000 links and the next level
had 173,000, which one task finished.

## What the first design got wrong

Labelling a star with its least id makes a sorted chain shrink by one vertex a level. Later levels
therefore label by a fresh hash, under which a chain keeps about two thirds of its vertices, and each
star carries its least id beside its label. The first level keeps the least as the label, because
its links are then a third shorter.

Bounding memory by sending stars on whenever a table is full looked harmless. But it repeats labels,
so in a dense graph the links can double at every level. Only the first level, whose size is unknown
until it has been written, may now do that. Later levels get enough shards for their known link
count, and a test holds a dense graph to that bound.

## Speed

Cache misses in a shard's tables led the profile: a question touched six places in two tables of
numbered ids. A link's ids now lie side by side, which makes it two. The first contraction of 1.8
million records on one thread took 2.2 and 2.6 s before, and 2.4 and 1.8 s after. The machine's load
went from 11 to 60 in between, so that shows little more than that it is no slower.

Shards of 50,000 records, which fit a core's cache, cut contraction from 59% to 48% of the tasks'
time on 4 million records. They also made many more parts, and each part of an export costs calls to
the leader. No gain showed in the whole, on a machine that was heavily overloaded, so shards stay as
large as memory and the thread count allow.

At first every record asked the first level for its entity, so a record without a match was written,
sorted and read twice. With 24 million records and 3 pairs, the first contraction took 2.2 s of a run of
7 s and joined three records. Ids now go straight to the last stage, in an exchange that runs beside the
scan. The run then took about 2.3 s once warm, though the machine was also less busy and other code had
changed. Such a result still takes far longer than its job, which drops records without keys at once,
while every record needs a row in the entities. Storing only the matched records would shorten the
run, but each export would then have to join them with the snapshot. That was not built.

With 20 million records that nearly all match, misses in the tables of links were still a fifth of
the run. Java has no prefetch instruction, so a task now hashes the next 32 records and reads their slots
in a loop of independent loads, whose misses overlap, before it handles them. That parses and hashes each record twice.
On a busy machine, three runs took 84, 58 and 52 node seconds with it, and 80, 61 and 66 without.

Code pages are run-length coded, so a split block's matches are joined run by run, and a bit set
skips neighbours that are already joined. With every pair of a block of 60,000 counted as a match,
the scan of its 1.8 billion pairs takes 3.6 s on one thread.

## Fewer rounds

On 1,000 machines, entities took about 165 s for 3 core-seconds of work a node. An exchange there
costs about 1.5 s plus 24 ns for each byte that a node sends, and a stage about 0.5 s. Five nodes hide
the rounds, because one task soon finishes all. So the levels were counted with 400 shards forced:

| level | links and questions at scale 0.001 | at 0.005 | links of the whole night, by proportion |
| --- | --- | --- | --- |
| 1 | 92,577; 728,202 | 511,293; 3,854,172 | 100 million |
| 2 | 5,471; 100,114 | 32,429; 563,532 | 6 million |
| 3 | 613; 9,162 | 4,161; 54,424 | 800,000 |
| 4 | 6; 2,200 | 22; 14,964 | 4,000 |

I expected the giants to keep the late levels alive. But the levels grow with the records, so it is the
small blocks that identifiers tie together.

The plan was to finish components where they lie. A result file does not say whether its records have
matches elsewhere, though, and the records without any match must be found by id too. So one exchange
of all ids stays. After it, only the stars that met another send links, which is a ninth of the records.

| change | what it saves |
| --- | --- |
| Ids and stars leave in one stage | An exchange and a stage |
| A question follows its label down, and every level answers the home directly | The way back: two or three rounds on the night |
| The home labels its rows while it has the links | A second large table in `save` |
| A small block's stars skip the task's table | About a tenth of the profile |

The night should now take six rounds, where it took seven to nine beside the exchange of ids. With 63 MB and 2.6
core-seconds a node, the model gives 9 + 3.5 + 1.5 + 2.6, or about 17 s. That counts the answers of
earlier levels as travelling beside later rounds; if each cost a whole exchange, it would be 21 s. Neither is measured.

Five nodes' share of the night, three runs each on a busy machine, with equal entities:

| | stages | core-seconds a node | MB a node, stored copies included |
| --- | --- | --- | --- |
| 926ce17 | 7 | 5.4, 3.1, 2.7 | 69, 69, 60 |
| bcc2efb | 5 | 4.6, 2.3, 2.8 | 63, 70, 62 |

So computing and bytes hardly changed, and the limit of about 1 core-second is not met. What is left is
cache misses in the table of links, and decoding the giants' pages.

The first version of direct answers was wrong. Two stars may share a label and know different least
ids, so a level can answer with an id that comes after the asked label. The last level then kept silent, as
its least was that label, and the wrong answer stood. Only ids before the label are sent now.

Questions no longer merge on their way, so those of a giant component all pass through one task, as a
stream.

## What 300 machines showed

The model above was too kind. At 9c42e7f, 300 machines took 26 s: settling 1.5, `scan` 3.2,
`contract-0` 6.4, `contract-1` 3.5, the three later rounds 1.8, and `save` 8.6. Warm code needs only 1.2 to 1.5
core-seconds a node, and 65 MB cost about 1.2 s. So most of the time is neither. Two causes were found by
reading and by local runs, and the changes below have not been timed on many machines.

**The code was cold.** The warm-up played jobs but no entities. On one pinned core, with a node's share
of the night and the machine at a load of 60:

| | first run | second run | optimizing compiler in the first |
| --- | --- | --- | --- |
| one small drill only | 5.1 core-s | 2.8 | 1.8 s |
| all drills, with entities | 4.1 | 3.5 | 0.6 s |

The totals are noisy, and include one `explain`. The drill gets so little memory that it takes several rounds.

**`save` fetched four inputs of answers,** one for each level, and one after another. A question now carries the
least id that it has met, and is answered once, where it ends. On level 1 it can only end with nothing
to say, so that exchange is gone.

Random labels had been chosen for chains, but they hurt the usual case. The stars of a small component
nearly all touch its least id, and agree at once if that is their label. With 1.8 million records and hundreds of shards:

| labels | links of level 1 | 2 | 3 | questions after level 3 |
| --- | --- | --- | --- | --- |
| random from level 1 on | 187,653 | 11,410 | 1,386 | 5,054 |
| the least id up to level 2 or 3 | 187,653 | 9,011 | 12 | 28 |

A sorted chain pays two more rounds for that. Level 3 of the whole night then has about 6,000 links but 8 million
questions. So several tasks finish, each with all links and a share of the questions, and
no round is run only to thin the questions out. The night takes `scan`, three contractions, `finish` and `save`, which has
two inputs of answers. Scan tasks also grow with the cluster, to about two a node.

Compressing the ids was only estimated. With 1,000 homes a task's batch for one home has 4 to 6 KB. Zstandard would
save about 25 MB, or 0.5 s, and cost about as much. Sending a hash for a question would save 10 MB.

## Finding members

A second copy of the rows, partitioned by entity, would cost one more all-to-all and would put a
giant entity on one machine. Instead each part's pages are chosen by the hash of the entity id. A
lookup reads one page of every part, which only the web page does.

## In detail, as of release 0.6.0

### How they are computed

Every record has a *home*, the task that the hash of its id picks.

A job stores a *match file* beside each large result file in which matches are rare. It lists that file's pairs at or above the job's `threshold`.
A file gets none if its matches lie mostly in tiles that are not [factored](../docs/architecture.md#scoring), because the job would have to decode those.
`entities` and `pairs --min-score` read the match file in place of the result file, unless their limit is below the threshold. `verify` compares the two.

| stage | what it does |
| --- | --- |
| `scan` | Reduces the matches of each result file or its match file to stars, on a node that holds the file. It sends each star's members and all the snapshot's ids to their homes. |
| `contract-0` | At the homes: labels each record with one of its stars, and links the stars that share a record. Each star asks once for its component, on behalf of all its members' homes. |
| `contract-N` | Joins the linked stars, in as few tasks as they repay. Only those that met another go on. The round in which a question ends answers its homes. |
| `save` | Stores each home's records with their entities. Once at most 32,000 links are left, every home gets them all, and solves them here. |
| `sizes`, `largest` | Count each entity's records, and keep the 200 largest entities. A small set needs only `largest`. |

Overrides that join are added to `scan` as stars, after `live-overrides` has looked their records up. With rules, or with overrides that part, these stages run before `save`:

| stage | what it does |
| --- | --- |
| `find-marks` | Only in a job without rules: finds the components that hold both sides of an override. No other component goes on. |
| `members`, `sort-members` | Bring each component's ids to its *owner*, the home of its first id, and drop the components that cannot break a rule. The stars count their matches, so a component in which every pair matches is known to keep `apart_below`. |
| `records` | Sends the compared fields and keys of the rest to their owners. |
| `list-ids-sparse`, `locate-sparse`, `matches-sparse`, `split-sparse` | Only for components of over 1,000 records with at most 128 matches a record: the owner gets the matches, joins best first, and scores the pairs that each join would bring together. A component stays *open* if that takes over 128 pairs a record, if an entity passes 2,048 records, or if its records do not fit in memory. Any other component of over 1,000 records is open too. |
| `slice-members`, `unkeyed-conflicts` | Only for open components: all workers score their pairs that share no key. That work grows with the square of a component that is not one block. |
| `list-ids`, `locate`, `conflicts` | Only for open components, and only if there may be a conflict or a source repeats: search the stored scores where they lie. An owner gets one sum for each member, not the conflicts. |
| `matches` | Sends the matches of those that break a rule, as lists and bitmaps. |
| `list-ids-small`, `locate-small`, `matches-small` | Only for a result that used earlier revisions: send the stored pairs of the small components. The large ones then get all their stored pairs from `matches`. |
| `split` | Joins best first. It scores all pairs of a small component, and streams the matches of an open one from its disk. |

Joining best first is sequential, so one thread splits a component. See the [limits](../docs/reference/limits.md#entities)
and the [timings](../docs/benchmarks.md#entities).
