# Three MARC readers dropped a field that they could not place

**Found by** an independent test of the readers.

**How it showed.** A faulty export replaced records with ones that had no title, with exit 0 and no reject.

**Causes.** MARCXML ignored a field in the envelope's namespace. Binary MARC kept a field without delimiters as an empty one.
MARC-in-JSON took the first letter of any key, such as `code`, for a subfield's code.

**Fix.** A field inside a MARC record is read in any namespace. The other two make the record unreadable, as in MARCXML and `.mrk`.

**Test.** `MarcRecordsTest.aFieldThatCannotBePlacedEmptiesNoRecord`.

**Cost.** None on the real files at hand, which give the same records and rejects as before.
