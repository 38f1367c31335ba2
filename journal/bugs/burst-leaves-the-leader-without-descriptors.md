# A burst left the leader without descriptors

**Found by** a tester.

**How it showed.** 1,000 clients asked four followers for the position at once, and left. Two minutes later the leader still had all its 1,050 descriptors open, and accepted nobody.
Calls for the position have since been shared, but the same burst for a job's status still did it.

**Cause.** Each call to the leader took a connection, with no limit, and the followers kept all of them for nine minutes.

**Fix.** A node has at most 64 commands and 64 queries under way (`CallLimit`). Beyond eight idle connections to a peer, the others close after 10 s.
Clients' connections have a limit too, which leaves a node descriptors for its own work (`WebConnections`).

**Test.** `CallLimitTest`, `ConnectionPoolTest` and `WebConnectionsTest`.

**Cost.** After 10 idle seconds, more than eight simultaneous calls to one peer need new handshakes. At the limit, an idle client must connect again.
