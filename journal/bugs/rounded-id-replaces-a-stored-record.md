# A rounded id replaced a stored record

**Found by** a reading of the journal.

**How it showed.** `991234567890123456` came back from a spreadsheet as `991234567890123000`, and replaced that record.

**Cause.** Only a repeat within the batch was evidence.

**Fix.** The holding is evidence too. A table whose long ids all look rounded is refused if a live id would be rounded to one of the lowest three, and chance gives their zeros to at most one file in a thousand.

**Test.** `AmbiguousInputsTest.aRoundedIdReplacesNoOtherRecord`.

**Cost.** Up to 30,000 look-ups for such a table. That one file in a thousand must come as JSON Lines.
