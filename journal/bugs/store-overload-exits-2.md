# An overloaded store exited 2 if its error came with status 200

**Found by** an independent test of the connectors.

**How it showed.** `SlowDown` and `InternalError` in the answer to a completion gave the exit code of bad input.

**Cause.** Passing faults were told mostly by their status.

**Fix.** They are also told by their codes, and by the SDK's test for throttling.

**Test.** `BucketWritesTest.aCompletionThatStoresNothingIsWorthAnotherTry`.
