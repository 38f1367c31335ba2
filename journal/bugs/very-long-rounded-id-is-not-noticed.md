# A rounded id of 20 or more digits replaced another record

**Found by** a reading of the fix for shorter ids.

**How it showed.** `99123456789012445678` came back from a spreadsheet as `99123456789012400000`, and replaced that record.

**Cause.** The indexes hold hashes, so each id that would be rounded alike was looked up. That stopped at the nearest 15,000.

**Fix.** With five or more lost digits, the stored id columns are read instead, and the ids in the range are looked up to see whether they are live.

**Test.** `AmbiguousInputsTest.norDoesOneThatLostManyDigits`.

**Cost.** Such a load reads the ids of each batch whose range reaches the suspect, up to three times. One exact id in 100,000 ends so, which is why shorter ids keep their look-ups.
