# A MARC field that lacked its first `$a` lost that text

**Found by** an independent test of the clients and the readers.

**How it showed.** `=245  10The salt orchards /$cAnn Smith.` loaded with exit 0 and no title, in `.mrk` and in binary MARC.

**Cause.** Text behind the indicators [was refused](marc-fields-dropped-without-a-word.md) only if the field had no subfield at all.

**Fix.** Both readers share one check, which makes the record unreadable in either case. A third indicator still passes.

**Test.** `MarcRecordsTest.textBeforeTheFirstSubfieldIsNotDroppedButAThirdIndicatorIs`.

**Not changed.** MARCXML and MARC-in-JSON have no mark that a slip could leave out. They still pass over text beside a field's subfields.
