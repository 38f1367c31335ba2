# The Python client waited 15 minutes for one silent node

**Found by** an independent test of the Python client.

**How it showed.** With one of five nodes paused, a load neither moved on nor failed.

**Cause.** A kept connection had only the read timeout.

**Fix.** While no bytes move, the client asks the node on a second connection whether it is ready, as the command line does.

**Test.** `test_a_node_that_falls_silent_is_left_before_the_timeout`.

**Cost.** A thread for each request. That of an abandoned request stays until the node answers or the timeout ends.
