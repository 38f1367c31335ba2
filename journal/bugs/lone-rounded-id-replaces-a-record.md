# A lone id that had lost one digit, or was rounded up, replaced another record

**Found by** a reading of the journal, and an independent test of the first fix.

**How it showed.** `9912345678901234` came back as `9912345678901230`, and replaced that record.

**Cause.** Fewer than three zeros were left to chance, and stored ids were sought only above the rounded one.

**Fix.** They are sought on both sides. With few zeros, a table is refused only if its id replaces a live record and could also stand for another.

**Test.** `AmbiguousInputsTest.norDoesAnIdThatLostOneDigit` and `norDoesOneThatWasRoundedUp`.

A test of this fix found that `delete` skipped the check. It has it now, and the other id is sought in all batches of the source (`norIsARoundedIdDeleted`).

**Cost.** Among consecutive ids of 16 digits, one in ten tables that update a single record must come as JSON Lines. Ids of over 19 digits [needed another fix](very-long-rounded-id-is-not-noticed.md).
