# An undo moved an override after another source's renaming

**Found by** a tester, after [two](undo-moves-an-override-to-another-book.md) [fixes](second-undo-moves-an-override.md) of the same kind.

**How it showed.** A decision joined the withdrawn s:2 with t:9. Then s:1 became s:2, t:9 became t:10, and the first renaming was undone. The decision now joined s:1 with t:10, which are two books.

**Cause.** An undo inverts the table, but a renaming is not one to one on the ids that decisions name: a resting id and a moved one can become the same. The note that told them apart covered a whole decision, and any renaming overwrote it.
Three more cases had that cause. Of two decisions that a renaming made alike, one was lost. So was one of two such members of a split. And a resting id followed a record that only passed through it, between a table and an 035.

**Fix.** A decision notes, for each such id, what the undo gives back. The note lasts until that id is renamed. A decision that repeats another stays hidden in it, and follows all renamings, until an undo parts them or the other ends. An id that a record only passes through is left alone.

**Test.** `RenamedOverridesTest` plays dumps, splits and undos of two sources on five ids each. Its model's decisions name books, and its undo inverts nothing. `RenamedLoadsTest.aDecisionOnAnIdThatARecordOnlyPassesThroughStays`.

**Cost.** A hidden decision counts against the room for overrides. A dump with both a table and 035s reads its tables twice as often.
