# A field 000 cut a `.mrk` record, and its first half replaced the whole

**Found by** a tester.

**How it showed.** With `--rejects`, the stored record lost the fields behind the line `=000  \\$aLocal`.

**Cause.** Some systems tag the leader 000, so every such line ended a record.

**Fix.** Inside a record, the line is a leader only if it reads as one. Otherwise the whole record is rejected, and keeps its stored version.

**Test.** `MarcSpellingsTest.aField000CostsItsWholeRecordAndNoOther`.

**Cost.** In a file without blank lines, a ruined leader with the tag 000 also rejects the record before it.
