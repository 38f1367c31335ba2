# Merged MARC parted an 035 from its subfields, and lost numbers

**Found by** an independent test of the catalogue.

**How it showed.** `035 $a123$bLIBA` and `035 $a123$bLIBB` became `$a123`, `$bLIBA` and `$bLIBB` in three fields. `019 $a123-456` became `(OCoLC)123`, and `035 $a(OCoLC)123 (OCoLC)456` lost 456.

**Cause.** Each subfield was kept by itself. Numbers were respelled by the normalizers for matching, which ignore all after the first number.

**Fix.** A number that names its system collects its qualifiers from all members, also in a record too large for memory. Any other qualified number is kept with its field, as the qualifier may name the system. Only text that is one number is respelled.

**Test.** `MergedMarcTest`, `EngineRecordsTest`. One older case expected the parted `$9`, and now expects it with its number.

**Cost.** An OCLC number with a date behind it is written beside its plain form. Unchanged entities get the new fields only with a full export.

The first fix gave all qualifiers of a field to its `$a`, which was a guess. A field with several numbers is now kept whole.
