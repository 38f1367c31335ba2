# Half a character at a line's end took the next row with it

**Found by** an independent test of the clients.

**How it showed.** In UTF-16 and EUC-JP, the next row was neither loaded nor rejected.

**Cause.** The JDK's decoders count the following character as part of the fault, so the line end was replaced too.

**Fix.** The decoder, now `UndecodedBytes`, makes every fault one code unit long.

**Test.** `DamageTest.halfACharacterBeforeALineEndHarmsNoOtherRow`.
