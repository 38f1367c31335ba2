# MARC-in-JSON records never got a `barcode`

**Found by** an independent test of release 0.4.0.

**How it showed.** Two copies of a recording, one of them in JSON, did not match.

**Cause.** The first indicator was never read.

**Fix.** It is read. A list or an object in place of a value, which was read as no text, makes the record unreadable.

**Test.** `MarcRecordsTest.everyIndicatorCountsInEveryForm`.
