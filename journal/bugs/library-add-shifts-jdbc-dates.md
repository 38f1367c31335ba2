# `Engine.add` stored a JDBC date as a time in UTC

**Found by** an independent test of the clients, as a lead.

**How it showed.** `java.sql.Date.valueOf("2004-01-01")` did not match the text `2004-01-01`. East of Greenwich, that time falls in the year before.

**Cause.** Jackson 3 writes every `Date` as an instant, and a JDBC date is a local midnight.

**Fix.** It is written as its day. A `Timestamp` and a plain `Date` are instants, and stay so.

**Test.** `EngineTest.aDateFromJdbcIsItsDay`.

A tester later saw a `Timestamp` of 1500 move by ten days, as it counts Julian years. Before 1582 its day and time are now kept (`soDoesOneOf1500ItsDay`).
