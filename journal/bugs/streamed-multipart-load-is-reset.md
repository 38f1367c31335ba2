# A streamed multipart load was reset, though its batch was saved

**Found by** an independent test of the fixes to the order of changes.

**How it showed.** A client that paused before its last bytes got a reset in place of its receipt.

**Cause.** [The fix for pipelining](pipelined-change-lands-late.md) closed the connection if a body had not ended at the answer, and the reader stops at the closing boundary.

**Fix.** A change reads its body to the end before it answers, and nothing closes the connection.

**Test.** `PlainChangesIT.aMultipartLoadWhoseEndComesLateKeepsItsConnection`.
