# An `Error` in the client made a cut upload look whole

**Found by** an independent test of the clients, by reading.

**How it showed.** In a test, a body that threw `OutOfMemoryError` halfway reached the node as a complete request.

**Cause.** The HTTP library sends the last chunk when the body's writer ends in any way. Only a `RuntimeException` closed the connection before that.

**Fix.** An `Error` closes it too.

**Test.** `TransportTest.anUploadThatFailsLocallyNeverLooksWhole`.
