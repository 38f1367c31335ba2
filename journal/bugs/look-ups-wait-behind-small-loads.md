# Look-ups waited behind small loads

**Found by** a tester, with 300 writers on one node.

**How it showed.** The median `entity` took 0.9 and 1.8 s in two runs, and `match` 0.02 s.

**Cause.** A small load is parsed under a share for look-ups, and all waiting loads stood in that one line.

**Fix.** Loads first take a turn, and there are only as many turns as shares. The tester's script then gave a median of 0.013 s, in one run on busier cores.

**Test.** `SmallLoadsTest.aLookUpPassesTheLoadsThatWaitToBeParsed`.
