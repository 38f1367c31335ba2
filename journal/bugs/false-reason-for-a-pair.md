# The page blamed a field that neither record has

**Found by** an independent test of the web page.

**How it showed.** Two titles differed by a letter, and the page said "No part in either record −2".

**Cause.** Where no trial changed a weight, the first field behind it was named.

**Fix.** A field that differs is named first, and then one that a record has.

**Test.** `PairReasonsTest`.

**Cost.** None.
