# With entity rules, a component that outgrows half a heap is refused

Open. The limit came after such components had [ended node after node](../splitting-entities-by-rules.md). A review of the manual's caveats found that it was not among the known issues.

**Cause.** One task splits a component, and holds all its members.

**Not fixed.** The refusal names its remedies, and loses nothing. Two smaller ways were looked at:

- **Ids on disk.** `EntityJoiner` alone, with its inputs, measured 45 bytes a member on a chain of two million, with no ids, sources or conflicts. With short ids that would about double the limit, and not remove it.
- **A component in pieces.** Whether a match may join two entities depends on every better match before it, anywhere in the component. Pieces would give other entities.

So the joiner's arrays and sets, the sorting of members and the classes of conflicts would all have to move to disk. That was not built.

**Test.** `EntityRulesTest.aComponentMayHaveMoreMembersThanOneHeapHolds` is expected to fail. It only announces such a component, as building one would take the test's whole heap.
