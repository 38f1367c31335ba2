# One oversize MARC-in-JSON field ended a node

**Found by** an independent test of the clients.

**How it showed.** A field with three million subfields, in an array of records, filled the heap.

**Cause.** The record's size was checked only where a field starts.

**Fix.** It is checked at each subfield too. This reader and that of `.mrk` files also announce their largest record, since several records of a million subfields fit the limit but not the heap.

**Test.** `AnnouncedMemoryTest.marcInJsonStopsInsideAFieldThatPassesTheLimit`.
