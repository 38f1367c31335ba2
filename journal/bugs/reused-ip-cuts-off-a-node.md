# Nodes that took each other's IP addresses lost their votes

**Found by** a tester of release 0.8.0.

**How it showed.** Two voters came back on each other's IP addresses while the name server was 15 s late. Each was recruited under the other's name, again and again, and both called themselves ready. After all five had changed places, the cluster stayed down.

**Cause.** Connections are kept under the host name, and the greeting did not say which node was meant. A connection to the wrong node got quick answers, so it stayed for good.

**Fix.** The greeting names the address that was called. A node that advertises another refuses the call and closes the connection, so the caller looks the name up again. Seeds and the operator's addresses may be aliases. So the few calls that go to them are marked `underAnyAddress`, and their answers say which node gave them. Their connections end with the first answer after 5 s. A node whose advertised port is not the one it listens on no longer answers its own calls to the latter.

**Options that lost.** An addressee in each message of the voters would have left the other calls, and the stale connection. Closing an alias's connection after every call would cost the seeds a handshake for each question of each node without a leader.

**Test.** `NodeGateTest`.

**Cost.** One comparison of addresses for each call, and a handshake every 5 s while a seed is called under an alias. Callers and nodes of 0.7.0 go unchecked. During an upgrade, nodes of 0.7.0 may count a peer twice in their figures.
