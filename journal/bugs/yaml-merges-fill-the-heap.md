# A job file of 1,110 bytes filled a node's heap

**Found by** an independent test of release 0.4.0.

**How it showed.** Forty merges of a mapping with a list as its key gave `OutOfMemoryError`.

**Cause.** The composer drops repeated keys only if they are scalars, so each merge doubled the entries.

**Fix.** The pass over the parser's events refuses such a key, with its line, before anything is composed.

**Test.** `YamlTreeTest.aKeyThatIsNoNameIsRefusedBeforeAnyMerge`.
