# A second undo moved an override to another book

**Found by** a tester, in [the first fix](undo-moves-an-override-to-another-book.md).

**How it showed.** A dump renamed 1 to 2, and brought a new book as 1. An undo set the decision on that book aside. The table came again with a dump that lacked the book, and was undone too. The decision then named the old book.

**Cause.** A renaming took ` (undone)` off whenever it freed the id, but an undo put it on only if the id was live. `RenamingModel` had the same rule.

**Fix.** The undo puts the suffix on whether the id is live or not. The model now inverts the map that it used for the renaming. Taking the suffix off only for a record that the load brings was the other option. The decision would then have stayed aside if a later load brought the book.

**Test.** `RenamedLoadsTest.anUndoSetsADecisionAsideAgainThoughItsRecordDidNotComeBack`, and `RenamingModel`.

**Cost.** A decision that was imported on the freed id between the renaming and its undo is set aside too, as nothing says which record it meant. The undo no longer looks up ids.
