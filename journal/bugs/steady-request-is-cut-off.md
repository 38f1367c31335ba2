# A long request that arrived steadily was cut off as standing still

**Found by** a review of the fix for exports that were cut off.

**How it showed.** Three clients each sent a form of 450 KB over 7 s to a node with two shares for look-ups. Their connections were closed.

**Cause.** The whole body, and the whole JSON answer, counted as one transfer, which has 5 s while another request waits.

**Fix.** Each 16 KiB of a body, and each write of an answer, is a transfer of its own.

**Test.** `RunningRequestTest.longBodiesThatArriveSteadilyAreNotCutOffWhileAnotherWaits`, which failed before with a broken pipe. `RequestSharesTest` covers JSON answers.

**Cost.** A caller who sends 4 KB a second can hold one share for 17 minutes. An answer larger than the socket's buffers can still look stalled below about 250 kB/s, as Linux wakes a writer late; its caller gets an error, not a short answer.
