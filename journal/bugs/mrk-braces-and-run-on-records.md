# `.mrk` text lost a number in braces, and merged records that ran together

**Found by** an independent test of the readers.

**How it showed.** `{12}` in a title became another character. Two records became one if both the blank line and the leader between them were missing.

**Causes.** marc4j reads any two hexadecimal digits in braces as a byte. Only a leader or a blank line ended a record.

**Fix.** Decimal digits in braces are text, but for `{88}` and `{89}`. A second 001 and 245 after the title make the record unreadable.

**Test.** `MarcRecordsTest.aNumberInBracesIsText` and `mnemonicRecordsThatRunTogetherAreNotMerged`.

**Cost.** The two records count as one reject.
