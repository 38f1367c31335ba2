# An export that was read steadily was cut off as standing still

**Found by** an independent test of the fix for [two exports that blocked each other](two-exports-block-each-other.md), which caused it. No release had it.

**How it showed.** Two API clients read pairs at 200 kB/s from a `512m` node. When a third asked, their bodies broke off.

**Cause.** An export was cut off once one write had taken 5 s while another request waited. Linux wakes a writer only when about a third of its send buffer is free, so under some 250 kB/s a write takes that long although bytes flow.

**Fix.** The export keeps its connection. `AnswerStream` stops the writer, gives the share back and holds only the 64 KiB that are on their way. When the caller has taken those, it waits for a share and makes the table again, without the bytes that were sent, whose checksum must agree.

A smaller send buffer or a look at the socket's queue was not tried. Either only lowers the rate at which a reader looks still, as the reader's own buffer hides its progress too.

**Test.** `RunningRequestTest.exportsThatGiveWayArriveWholeAtCallersThatCannotResume`, which failed before with a closed connection.

**Cost.** Each time that an export gives way, it is made again from its start, and may wait for a turn. That happens only while others wait, but then a slow reader of a large table can cause it every megabyte or two: `part` keeps each repeat short. An export that has given way keeps its thread.
