# With entity rules, a component that outgrows half a heap is refused

The limit is stated in the manual, and conflicts no longer lower it by much. It came after such components had [ended node after node](../splitting-entities-by-rules.md). A review of the manual's caveats found that it was not among the known issues.

**Cause.** One task splits a component, and holds all its members.

**The members.** The refusal names its remedies, and loses nothing. Two smaller ways were looked at:

- **Ids on disk.** `EntityJoiner` alone, with its inputs, measured 45 bytes a member on a chain of two million, with no ids, sources or conflicts. With short ids that would about double the limit, and not remove it.
- **A component in pieces.** Whether a match may join two entities depends on every better match before it, anywhere in the component. Pieces would give other entities.

So the joiner's arrays and the sorting of members would have to move to disk. That was not built.

**A block of 400,000** had run on five nodes under `apart_below`, with ids of 17 bytes and up to about 200 matches a record:

| conflicts | `384m` | `2g`, the default there |
| --- | --- | --- |
| five editions | 145 s on a busy machine | not run |
| 360,000 records with an edition of their own | refused | 31 s |

The refused case had 61 MiB, of which the members took 37. That left 70 bytes for each class, which was less than its record and its set took.
A block in which nearly all pairs match was not run, as its matches would take 9 to 30 GB of the owner's disk, going by a block of 30,000.

**Fix for conflicts.** The records of classes spill, and a class takes 56 bytes. Only large entities keep a set of classes; before, each member with conflicts had one that nobody counted. [The decision](../owners-on-small-nodes.md) has the details.
A component that still does not fit [moves to a larger node](one-small-node-refuses-the-entities.md).

On five nodes of `384m` that shared three cores, a block of 400,000 with 360,000 editions and about 10 matches a record then took 42 s, and equalled a plain reference. A chain of 600,000 in five editions took 64 s. Each ran once.

**Tests.** `SmallOwnersTest.theRecordsOfConflictClassesSpill` and `OwnerMemoryTest.membersWithConflictsTakeNoMoreThanIsReservedForThem`.

**Cost.** The members' table is read twice, and a small entity's classes are gathered for each test. Spilled records are read page by page. None of that was timed by itself.
