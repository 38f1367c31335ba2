# `Engine.add` stored NaN as text

**Found by** an independent test of the clients.

**How it showed.** Records that lacked a number shared the key "NaN", and matched.

**Cause.** Jackson writes NaN as a string by default.

**Fix.** It is written bare, which the reader of JSON Lines takes for a missing value.

**Test.** `EngineTest.notANumberIsAMissingValue`.
