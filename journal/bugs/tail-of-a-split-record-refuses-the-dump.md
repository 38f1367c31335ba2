# Rejects that hid no id refused a dump

**Found by** an independent test of the fix for [hidden ids](rejected-record-leaves-holding.md).

**How it showed.** A dump that withdrew a record was refused for a Ctrl-Z, a line of a log, `"id":null` beside a bad value, or a split JSON line or MARC record.

**Cause.** Each reject was judged alone, and any control character, brace, field terminator or five digits made it a record with a hidden id.

**Fix.** A reject without a record's start belongs to the reject before it, and either may tell the id. Binary MARC is joined before it is searched.
JSON that was read to its end without an id has none, nor has a line that neither starts an object nor names the id's key.

**Test.** In `RejectIdsTest`, records that are split at each byte in turn, and `nullsAndLinesThatAreNoRecordsHideNone`.

**Cost.** A file is read on in sequence from a piece that has a hidden id and a reject at its edge.
A split line of JSON still hides a nested id behind the split, as does MARC-in-JSON with its id in a subfield.
