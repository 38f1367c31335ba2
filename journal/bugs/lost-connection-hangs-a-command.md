# One lost connection hung an export or a load

**Found by** a tester.

**How it showed.** A firewall dropped all packets of one connection. With `--patience 12`, an export still waited after 210 s. A load did after 120 s.

**Cause.** The command asked the node on a second connection, and each "ready" renewed the wait. TCP's keep-alive began after two hours.

**Fix.** Commands and Python probe a connection after 5 quiet seconds, and give it up 16 s later. Keep-alive rests while there is something to send, so on Linux a command also reads its connection's retransmissions. The export then ended after 24 s, and the load after 19.

**Not chosen.** `TCP_USER_TIMEOUT`. Java lacks it, and it also ends an upload that a node only keeps waiting.

**Test.** `NodeConnectionTest` and `test_keep_alive.py`.

**Cost.** An empty packet every 5 s on a quiet connection. In Python and outside Linux, a connection that is lost while it sends still waits for `timeout` or for the kernel.
