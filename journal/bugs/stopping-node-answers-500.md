# A node that was being removed answered 500

**Found by** an independent test of the core.

**How it showed.** For a moment, reads over kept connections got 500 `internal`, which no client repeats at another node.

**Cause.** The API's threads had been shut down while its port still listened.

**Fix.** A request that finds them shut down gets 503.

**Test.** `UnreadyNodeTest.aNodeThatIsStoppingSaysNotNow`.
