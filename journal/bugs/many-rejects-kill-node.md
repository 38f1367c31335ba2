# Rejects within the limit ran a node out of memory after their batch was saved

**Found by** an independent test of the clients.

**How it showed.** A load with 99,000 rejects on a 384m node was saved, and answered with an internal error.

**Cause.** The node kept each reject as objects, and built the answer whole, in several copies.

**Fix.** Rejects are kept compressed (`CompressedRejects`), and every JSON answer is sent while it is written.

**Test.** `TransportTest.aLargeAnswerIsSentWhileItIsWritten`, `CompressedRejectsTest`.

**Cost.** A large JSON answer is chunked, and has no `Content-Length`.
