# A connection that was lost while it sent hung Python

**Found by** reading [the fix for commands](lost-connection-hangs-a-command.md), and shown by a tester.

**How it showed.** A firewall dropped the packets of an upload. `load` still waited after 90 s.

**Cause.** Keep-alive rests while there is something to send, and the node answered on the second connection.

**Fix.** On Linux, the exchange reads its socket's `TCP_INFO`, and sends the request again after six unanswered tries. The load then ended after 18 s. httpx does not tell which socket a request uses, so `TracedSocket` does.

**Test.** `test_lost_connection.py`.

**Cost.** One system call a second while a request waits. Other systems still wait for `timeout`.
