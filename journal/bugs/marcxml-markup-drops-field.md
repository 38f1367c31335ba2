# An element inside a MARCXML subfield dropped the whole field

**Found by** an independent test of release 0.4.0.

**How it showed.** A title with `<i>` loaded as no title. Records in a near-miss namespace, and the outer of two nested
ones, were dropped too.

**Cause.** The end of any element ended the field, and marc4j's handler drops what it does not expect.

**Fix.** `MarcXmlRecord` builds records itself. Markup gives its text, and a misplaced MARC element or a missing tag or
code makes the record unreadable. What an element named `record` holds tells what it is, and one that holds nothing is
rejected.

**Test.** `MarcXmlTest.markupInAValueKeepsItsText` and `everyRecordIsReadOrRejected`.
