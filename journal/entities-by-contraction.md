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
  drop out at once. Answers then travel back through the levels.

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

## Finding members

A second copy of the rows, partitioned by entity, would cost one more all-to-all and would put a
giant entity on one machine. Instead each part's pages are chosen by the hash of the entity id. A
lookup reads one page of every part, which only the web page does.
