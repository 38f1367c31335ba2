# A call between nodes that ran out of memory ended the node

A review of the code found that `Handlers` let an `OutOfMemoryError` reach the thread's last handler, which ends the process. The caller's retry would then end the next node.

**Fix.** The call fails, as a request or a task does.

**Test.** `TlsRpcTest.aHandlerThatRunsOutOfMemoryOnlyFailsItsCall`.
