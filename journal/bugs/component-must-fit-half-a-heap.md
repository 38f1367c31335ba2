# With entity rules, a component that outgrows half a heap is refused

Open. The limit came after such components had [ended node after node](../splitting-entities-by-rules.md). A review of the manual's caveats found that it was not among the known issues.

**Cause.** One task splits a component, and holds all its members.

**Not fixed.** The refusal names its remedies, and loses nothing. Splitting from disk was not tried.

**Test.** `EntityRulesTest.aComponentMayHaveMoreMembersThanOneHeapHolds` is expected to fail. It only announces such a component, as building one would take the test's whole heap.
