# Two numbered editions shared an entity, as their veto scored above `apart_below`

**Found by** an independent test of the clients and the preset.

**How it showed.** A 4th and a 5th edition with four shared identifiers scored -51, and a record without an edition joined them.

**Cause.** A veto was -200 and `apart_below` is -60, but the other weights had grown to add up to more than 140.

**Fix.** A veto is -300.

**Test.** `MarcPresetCasesTest.noAgreementLiftsAVetoAboveApartBelow` adds up the best weights.
