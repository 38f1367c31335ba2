# Joining whole entities

## The problem

Up to 0.7.0, `--together` joined its two records before any match, and excused only that pair from the rules. Across a veto, each copy of one record then
conflicted with the other record, so the decision tore both from their copies. A cataloguer means "these two entities are one book".

On the 129,339 records of the GPO's state sets, the MARC preset leaves 129 pairs with one OCLC number in different entities. Each got a decision:

| meaning | pairs in one entity | decisions that tore a record from its entity | from a copy with the same 001 | entities, of 114,780 before |
| --- | --- | --- | --- | --- |
| records first, now `--move` | 129 | 33 | 30 | 114,709 |
| whole entities, now `--together` | 129 | 0 | 0 | 114,651 |

The old meaning stays as `--move`. It keeps the stored name `TOGETHER`, and the new kind is stored as `JOIN`, so no log entry or snapshot is converted.
The trial's cluster was made by 0.7.0, and gave the same entities after the upgrade, from changes and in full.

## Where a join applies

Only the last design was built.

| design | verdict |
| --- | --- |
| One more link between components, which the owner applies after the matches | A few lines. But the owner must then hold both entities, and under `apart_below` all pairs between them are scored, for a decision that ignores the scores. A chain of joins makes a component that no owner can hold. |
| Rename entities while they are read | Nothing is recomputed, but every reader of parts, pages and patches must know of it, and a forbidden join still needs the matches. |
| Rename entities before they are saved | Chosen. The homes report the entities of the records that decisions name. One task unites those ids, and the homes save their rows under the new names. |

The cost follows the number of decisions, not the size of the entities, but for one more walk of each home through its rows. A job without such a decision has no new stage.
The components of joined entities get one name too. So the search for dirty records and `explain` needed no change, and neither did the stored files.

`dedupe` on 1.2 million records under `apart_below`, with four cores that other work shared and a heap of 2 GB, in single runs:

| decisions | whole command | largest entity |
| --- | --- | --- |
| none | 6.6 s | 1,500 |
| 400,000 joins that chain all books | 18.3 s | 1,201,500 |
| 399,999 such joins, and 100,000 `--apart` that forbid a quarter of them | 29.0 s | 1,500 |
| 200,000 joins on one record, and 2,000 `--apart` | 26.2 s | 596,001 |

The last took over 60 s at first, as the search for a contradiction walked all decisions on that record for each new one.
It now stops if one side has no decision that could matter. A decision between two records that are both in long chains still walks them.

## A forbidden join

A join that an `--apart` or a `--split` forbids acts as a move. A move goes before the matches, so it changes the entities that the other joins start from.

| reading | verdict |
| --- | --- |
| Take only the two records out, and put them together | No matches are needed, but the result is not that of `--move`: what hung on a record stays behind, unconnected. |
| Turn the oldest forbidden join into a move, and start again | It turns the fewest, but takes a pass for each forbidden join in a region. |
| Turn all that a pass found forbidden, and start again | Chosen. The entities are exactly those that `--move` in their place gives. |

A later pass can find a join newly forbidden, so passes repeat until none is. That ends, as each turns at least one, and moves alone never contradict an `--apart`: such a set of decisions is refused when it is made.
Decisions can be built so that each pass frees just one more, and nothing bounds that but their number. One task therefore [foresees the later passes](bugs/forbidden-joins-take-a-pass-each.md).

A later pass is the run from changes: the records of the forbidden joins are touched, and the rows that differ go into a patch. So one forbidden join does not double a full run.
Two things were easy to miss. Tasks read the flow's logged choices by name, and would have read those of the first pass. And records that pass the filter of dirty ids by chance
come without the rest of their entities, so a join among them can look forbidden. Only joins of truly dirty records count.

Which joins acted as moves is not stored. Each run works that out again for its dirty components, so a join is whole again once the `--apart` is forgotten. `explain` therefore names both as `--together`.

## What a local repair must do

Call the entities before any `--together` *base* entities. Only they follow from joining best first, so only they can be repaired match by match.

1. Never offer a joined entity to the rules as one. Its members conflict with each other, and it would refuse the new copies that its base entities take.
2. The stored rows have only the joined id. So when an entity with such a decision is dirty, or is the neighbour of a dirty one, make all its members dirty, and repair them without its joins. That gives back the base entities.
   For giants, store each joined member's base id instead, and the repair need not read the other members' matches.
3. A join that acted as a move has bent the base entities around it. Start it as a join again, which makes its two records dirty.
4. Then apply the joins that name a dirty record, oldest first. Both records of a join are always in one entity, so step 2 has brought in every join that can matter. A new or returned join makes the entities of both records dirty.
5. If some are forbidden, repair again with those as moves. The region may grow, and then all of it starts again from step 2, so that its passes stay in step with those of a full run.

Step 5 has one trap. An entity that is clean in the final state may have touched the region in an earlier pass only. So keep the region of all passes of a forbidden join as a unit, or
fall back to its component, as today. Forbidden joins are rare. None of this section is built or tested.

## Many passes on a small node

18,410 decisions on 200,000 records, in chains of nine joins whose ends are `--apart`, take a pass for each join. On one node of `384m` the run failed for lack of heap, in its sixth to ninth pass.
The leader keeps a run's tasks to its end, and those of each pass held the marks of all decisions: 238,000 map entries after four passes.
A task now has a view of its marks (`HomeMarks`), whose content goes when the next pass begins, and is made again if the task must run again.
That is only part of the cure. The first publication then passed, in 88 s. The next, after all records were renamed, still ran out of heap in its tenth pass. What else a pass leaves behind was not measured.
