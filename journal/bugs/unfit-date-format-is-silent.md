# A date format that fitted no record gave no message

**Found by** an independent test of matching and training.

**How it showed.** Fifty namesakes with different birthdays matched, as every date was missing.

**Cause.** No warning covered a compared field without values.

**Fix.** A job counts the records in which a `date` step leaves no value, and warns with that count and the formats. A first fix warned only if every record lacked the field, which missed one source of two in another spelling.

**Test.** `WarningsTest.aDateThatFitsNoRecordIsNamed` and `aDateThatFitsOnlySomeRecordsIsNamed`.

**Not taken.** A refusal would let one source's bad date stop the job, where the others have no dates. Naming every empty field would give dozens of warnings under the MARC preset.

**What failed.** The count first took every step by itself. An independent test of the fix pooled two fields of one format each, and got a warning for dates that were all read. A record now counts only if the used field is missing.

**Cost.** A job with dates does not build on a result of 0.6.0, which lacks the count.
