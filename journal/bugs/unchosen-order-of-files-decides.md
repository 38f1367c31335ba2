# The older version of an id won by the order of a shell or an archive

**Found by** a reading of the journal.

**How it showed.** `page-*` gave `page-10` before `page-9`, whose version of a record then stayed.

**Cause.** Only OAI-PMH pages were checked for their order.

**Fix.** The writer marks where numbered files step back, and a batch with one id on both sides is refused. An order that no shell gives is the caller's choice, and stands.

**Test.** `AmbiguousInputsTest.anOrderOfFilesThatNobodyChoseDecidesNoRecord`.

**Cost.** A segment ends at each such step.

**What I rejected.** Refusing for any repeated id would refuse an archive of parts for a duplicate inside one part.
