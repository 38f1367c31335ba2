# The library took a rounded float for an id

**Found by** an independent test of the clients.

**How it showed.** `Engine.add` accepted `Float` ids of 2^24 or more, whose neighbours are the same number and replace each other.

**Cause.** Written as JSON, such a float is an exact double.

**Fix.** It is refused before it is written, as it is in Parquet.

**Also.** The key `ID` escaped the check, which now takes every spelling of it.

**Test.** `EngineTest.aFloatThatHasLostDigitsIsNoId`, which failed before.
