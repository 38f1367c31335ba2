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

| change | before | after |
| --- | --- | --- |
| a shard's links side by side in one array, not in two tables of numbered ids: first contraction, 1.8 million records, one thread | 2.2 and 2.6 s | 2.4 and 1.8 s |

The first change cut a lookup from six cache misses to two on paper. The machine's load went from 11
to 60 between the two measurements, so they show no more than that it is no slower.

## Finding members

A second copy of the rows, partitioned by entity, would cost one more all-to-all and would put a
giant entity on one machine. Instead each part's pages are chosen by the hash of the entity id. A
lookup reads one page of every part, which only the web page does.
