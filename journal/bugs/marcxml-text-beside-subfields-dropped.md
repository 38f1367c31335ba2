# MARCXML lost the text beside a field's subfields

**Found by** an independent test of the changes to the readers.

**How it showed.** A title before the first `subfield` was dropped, with exit 0.

**Cause.** Only a field without any subfield was rejected. [The fix for the other forms](marc-text-before-first-subfield-dropped.md) missed this reader.

**Fix.** Two letters or digits in a row outside the subfields reject the record. A stray sign or an escaped line end does not.

**Test.** `MarcRecordsTest.wordsOutsideTheSubfieldsOfMarcXmlAreNotDropped`.
