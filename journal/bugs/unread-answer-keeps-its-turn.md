# A `match` whose answer nobody read kept its turn

**Found by** a reading of the code.

**How it showed.** A request that needed the same turn waited without end.

**Cause.** A stalled answer gave way only to requests that waited for memory.

**Fix.** It also counts the turns that its endpoint took, and is cut off after five seconds if another request waits for one.

**Test.** `RunningRequestTest`.

**Cost.** None.
