# The Python client hung process pools

**Found by** an independent test of the clients.

**How it showed.** `Pool.map` never returned after a refused load, or with a client that was used before the fork.

**Cause.** `EvenmatchError` could not be unpickled, which ended the pool's result thread. Forked children wrote into their parent's TLS connection.

**Fix.** The error has a `__reduce__`, and each process opens its own connections.

**Test.** `python/tests/test_client.py`.
