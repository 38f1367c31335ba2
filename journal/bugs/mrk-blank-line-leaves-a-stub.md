# A blank line inside a `.mrk` record replaced it by its first lines

**Found by** an independent test of the clients.

**How it showed.** With `--rejects`, the lines below the gap were rejected, and those above were saved as the record, without a title.

**Cause.** A blank line ended a record before the next lines were read.

**Fix.** A record waits for the next lines. It is rejected too if they are fields without a leader or a 001 that fit behind it, unless its stated length is met. A sound record before one that lost its leader still loads.

**Test.** `MarcRecordsTest.aBlankLineInsideARecordLeavesNoStub`.
