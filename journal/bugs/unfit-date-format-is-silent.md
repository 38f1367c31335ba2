# A date format that fitted no record gave no message

**Found by** an independent test of matching and training.

**How it showed.** Fifty namesakes with different birthdays matched, as every date was missing.

**Cause.** No warning covered a compared field without values.

**Fix.** A job names a compared field that passes through `date` and has no value in any record, with its formats.

**Test.** `WarningsTest.aDateThatFitsNoRecordIsNamed`.

**Not taken.** A refusal would let one source's bad date stop the job, where the others have no dates. Naming every empty field would give dozens of warnings under the MARC preset.

**Still open.** Formats that fit only some records give no warning. That needs a count of the values that a normalizer drops.
