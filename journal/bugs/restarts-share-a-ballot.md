# Two restarts from one state could draw the same generation

**Found by** a reading of [the fix for ids](fast-clock-repeats-ids.md).

**How it showed.** Only in the test. Nodes take two histories of one generation for the same.

**Cause.** A ballot was the clock, or else the last promise plus up to 1,000. After a forced start or a fast clock, the promise is always ahead, so folders that were put back repeated a number once in a thousand.

**Fix.** Where the promise is over a minute ahead of the clock, the random step is up to 100 million. A clock that is ahead of the promise still orders restarts, and no value of it makes a ballot too low.

**Test.** `GenerationStarterTest`.

**Cost.** None.
