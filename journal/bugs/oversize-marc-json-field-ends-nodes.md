# One oversize MARC-in-JSON field ended a node

**Found by** an independent test of the clients.

**How it showed.** A field with three million subfields, in an array of records, filled the heap.

**Cause.** The record's size was checked only where a field starts.

**Fix.** It is checked at each subfield too.

**Test.** `AnnouncedMemoryTest.marcInJsonStopsInsideAFieldThatPassesTheLimit`.
