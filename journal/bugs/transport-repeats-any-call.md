# The transport could repeat a creation or a recovery

**Found by** a review of the code.

**How it showed.** A kept connection broke after its handler had run, and the call was handled again.

**Cause.** That looks like a connection that had died while unused. A second `cluster create` is refused as a mistake, and a second recovery judges the result of the first.

**Fix.** Those two calls are marked `once()`, and go on a new connection without a second try. The others read, are idempotent, or refuse a repeat as they would fail for a lost answer.

**Test.** `BrokenCallsTest.aCallThatIsNotSafeToRepeatIsHandledOnce`.

**Cost.** One handshake for each of the two.
