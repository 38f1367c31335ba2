# A pipelined change that its client had given up landed on top of a newer one

**Found by** an independent test of the core.

**How it showed.** A TCP proxy held two `--replace` loads without a position that were sent back to back. The second then replaced a dump that had been confirmed meanwhile.

**Cause.** A request's implied position is that of the last answer on its connection. That assumes that the client waited for this answer.

**Fix.** Just before an answer the node looks for further bytes. It counts for the next request only if there were none, and that request has brought new bytes since.

**Test.** `PlainChangesIT.oneThatIsHeldBehindAnotherSparesANewerLoad`, and `oneAfterAnotherTheyAllApplyOnOneConnection` for clients that wait.

**Still open.** A proxy that holds two such requests, and passes the second on only after the first is answered, looks like a client that waits. A later test showed that with a slow TCP link too. It belongs to the known issue of [silent proxies](change-without-position-undoes-newer.md).

**Failed.** The first fix read one byte ahead, and closed the connection if there was one. That broke pipelined reads, as `RunningRequestTest` showed. Never renewing a position would refuse each second change on a kept connection.
