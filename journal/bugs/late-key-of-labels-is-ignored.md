# A key that came late in a file of labels was ignored

**Found by** a reading of the code by an independent test of training.

**How it showed.** `"match": false` first came after a whole chunk of JSON Lines, and its pair counted as a match.

**Cause.** The first chunk gave the header.

**Fix.** A later key refuses the file, and the message lists the keys.

**Test.** `AmbiguousInputsTest.aLabelsKeyThatComesLateIsNotIgnored`.

**Cost.** None.
