# Owners on small nodes

An owner holds the members of its components in half of its heap. Nodes of `384m` refused [two components that fit apart](bugs/two-components-share-one-limit.md), and
[400,000 records with conflicts of their own](bugs/component-must-fit-half-a-heap.md), which is the size of the night's largest block.

## Several components

| option | verdict |
| --- | --- |
| An owner takes its components in turn | Three kinds of task would need turns, and the stored matches name members of several components at once. All attempts must also cut the turns alike, whatever their heaps. |
| Count all components first | Every run with rules would pay for one more exchange. |
| Count while sorting, and deal by size only if an owner is crowded | Chosen. There is a home for each home's share of records, so every giant can have an owner to itself. |

## Conflicts

| what a member with conflicts took | now |
| --- | --- |
| A set of classes, which nobody had counted if members shared a class | Only entities of over eight members keep one. |
| Its id | Ids are read after the joining. |
| Its class's record and keys | Past a task's memory they go to scratch partitions, in pages of 4 KiB with a cache. |
| The index of keys | It is left out if it does not fit, which can cost the square of an entity's classes. |
| A list for each group of equal values | One ring of places for each entity |

A class now counts 56 bytes, where it counted 300 and twice its record.

The members' own arrays stay on the heap. Every match reads them at random, so paging them would slow all joining, and a mapped file would be read back without checksums. A component of over half a heap therefore moves to a larger node, or is refused.
