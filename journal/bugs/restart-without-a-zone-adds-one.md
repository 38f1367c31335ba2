# A restart without `--zone` put the node into a zone of its own

**Found by** a tester's reading.

**How it showed.** Only in the test. A copy on that node and one in its real zone would pass for two zones.

**Cause.** Nodes without a zone count as one more, and a missing option passed for the operator's word.

**Fix.** The folder notes its zone. A start without one exits 2, unless it has `--moved`.

**Test.** `FolderPlaceTest.aZoneIsNotLeftByAMissingOption`.

**Cost.** A field in format 8. Earlier folders have no such note until their first start.
