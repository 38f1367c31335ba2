# An accent of MARC-8 was stored inside a reference

**Found by** an independent test of the clients and connectors.

**How it showed.** 0xE4 and `&#x0254;`, an open o with a tilde, gave the right title. But the original had `&`, the tilde and `#x0254;`, so its export loaded with another title.
In `.mrk` text, `m{tilde}&#x0254;` and `2{macr}3` put the mark on the character before.

**Cause.** marc4j moves a mark behind the next character, and originals keep references as they are written. The reader of `.mrk` let only a letter take a mark.

**Fix.** The mark goes behind the whole reference. In `.mrk`, a reference or any sign of ASCII takes it, as in binary MARC-8.

**Test.** `WholeOriginalsTest.aMarkFollowsTheWholeReferenceThatItStoodBefore`.
