# A Python program could abort as it ended

**Found by** a tester.

**How it showed.** About one in 400 programs that had just fetched a table ended with SIGABRT.

**Cause.** Arrow's threads read a buffer that Python owned. Probably one of them freed it while the interpreter shut down.

**Fix.** The answer is first copied into a buffer of Arrow's. Reading without threads would slow large tables.

**Test.** `test_a_table_is_read_from_arrows_own_memory`. The abort itself is a race, which only thousands of programs show.

**Cost.** One copy of the packed answer.
