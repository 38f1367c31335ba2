# The Python client called lost data `not_now`

**Found by** an independent test of clients and connectors.

**How it showed.** An export met a damaged file part-way. The client repeated it for all its patience, and then raised `not_now` without the file's name.

**Cause.** A node can only cut a table that has begun, and each try began at the first byte.

**Fix.** Before it gives up on a table that broke off, the client asks that node to resume it past its end. The node then sends no byte of it, and can answer with the cause.

**Test.** `test_a_table_that_always_breaks_off_gives_its_cause`.

**Not taken.** Resuming at the cut, as the command line does, needs CRC32C, which Python lacks without another library.
