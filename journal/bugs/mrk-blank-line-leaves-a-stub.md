# A blank line inside a `.mrk` record replaced it by its first lines

**Found by** an independent test of the clients.

**How it showed.** With `--rejects`, the lines below the gap were rejected, and those above were saved as the record, without a title.

**Cause.** A blank line ended a record before the next lines were read.

**Fix.** A record waits for the next lines. It is rejected too if they are fields without a leader, a 001 or a second title, unless its stated length is met. A sound record before one that lost its leader still loads.

**Test.** `MarcRecordsTest.aBlankLineInsideARecordLeavesNoStub`.

**What the first fix missed.** Text between two blank lines, and a rest whose tags are out of order.

**Still open.** A blank line inside the last field leaves only text behind it, which looks like a line of a log between records. That field loses its end, and the text is listed as a reject. `MarcRecordsTest` has it as a known issue.
