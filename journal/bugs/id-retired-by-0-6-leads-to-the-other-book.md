# An id that 0.6.0 retired kept its first successor

**Found by** an independent test of the catalogue.

**How it showed.** On 0.6.0 a wrong ISBN joined two books. After the upgrade and the mend, the retired id still gave the other book.

**Cause.** 0.6.0 stored no last members for a retired id.

**Fix.** The first `publish` after the upgrade reads the kept changes, and gives each such id the records that left it last. The edition notes that this is done.

**Test.** `LastingIdsTest`. Its imitation of format 6 now also leaves out that note.

**Cost.** That one `publish` reads all kept changes. An id whose retirement was trimmed keeps its first successor, as nothing stores its members any more.

The first fix left out where removed records had last been, so an id whose members were all gone still led to the other book.
