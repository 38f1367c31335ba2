# A store that stopped reading an upload hung the command

**Found by** an independent test of the connectors.

**How it showed.** The command still ran after 708 s.

**Cause.** `HttpURLConnection` has timeouts for connecting and reading, but none for writing.

**Fix.** The request runs on a virtual thread, which is interrupted once the store has taken no byte for 60 s. That closes the socket, and the command exits 3.

**Test.** `BucketWritesTest.anUploadThatTheStoreStopsReadingEnds`.

**Not taken.** The SDK's timeout for an attempt would also cut a slow, steady upload.
