# `Engine.add` dropped a timestamp's microseconds

**Found by** an independent test of clients and connectors.

**How it showed.** Two JDBC timestamps within one millisecond were equal, and so made a false pair.

**Cause.** Jackson writes every `Date` to the millisecond.

**Fix.** A `Timestamp` keeps its further digits. Without any, its text is as before.

**Test.** `EngineTest.aTimestampFromJdbcKeepsItsMicroseconds`.
