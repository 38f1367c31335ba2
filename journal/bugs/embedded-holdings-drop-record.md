# A MARCXML record with holdings inside it vanished

**Found by** an independent test of the readers' fixes.

**How it showed.** Of ten records, five had an element `holdings` with a leader of its own. Five were saved, and none was rejected.

**Cause.** Since [fields of any namespace are read](marc-fields-dropped-without-a-word.md), the second leader replaced the first, and the book counted as holdings.

**Fix.** An element with a second leader inside a record is a record of its own, as a nested `record` is. Two different leaders side by side make a record unreadable.

**Test.** `MarcXmlTest.aSecondLeaderNeverMakesHoldingsOfARecord`.
