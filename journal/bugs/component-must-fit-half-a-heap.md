# With entity rules, a component that outgrows half a heap is refused

Open. The limit came after such components had [ended node after node](../splitting-entities-by-rules.md). A review of the manual's caveats found that it was not among the known issues.

**Cause.** One task splits a component, and holds all its members.

**Not fixed.** The refusal names its remedies, and loses nothing. Two smaller ways were looked at:

- **Ids on disk.** `EntityJoiner` alone, with its inputs, measured 45 bytes a member on a chain of two million, with no ids, sources or conflicts. With short ids that would about double the limit, and not remove it.
- **A component in pieces.** Whether a match may join two entities depends on every better match before it, anywhere in the component. Pieces would give other entities.

So the joiner's arrays and sets, the sorting of members and the classes of conflicts would all have to move to disk. That was not built.

**A block of 400,000** ran on five nodes under `apart_below`, with ids of 17 bytes and up to about 200 matches a record:

| conflicts | `384m` | `2g`, the default there |
| --- | --- | --- |
| five editions | 145 s on a busy machine | not run |
| 360,000 records with an edition of their own | refused | 31 s |

The refused case has 61 MiB, of which the members take 37. That leaves 70 bytes for each class, which is less than its record and its set take now.
A block in which nearly all pairs match was not run, as its matches would take 9 to 30 GB of the owner's disk, going by a block of 30,000.

**Test.** `OwnerMemoryTest.aComponentMayHaveMoreMembersThanOneHeapHolds` is expected to fail. It only announces such a component, as building one would take the test's whole heap.
