# Sound MARC-8 in Chinese and Greek loaded garbled

**Found by** a tester.

**How it showed.** Chinese in the upper half of the code became zero bytes. One wide space, two Greek signs in a row and three ideographs gave other text. All exited 0.

**Cause.** marc4j's converter mends text that is sound, keeps one width for both halves of the code, and has tables of 16 bits.

**Fix.** `Marc8Text` converts by marc4j's tables alone, and marc4j mends only a subfield that fails there. A faulty subfield that mixes widths is not mended, and a used field that would get zero bytes rejects its record.
A comparison with YAZ showed one more cause: text in the upper half can be valid UTF-8 by chance. Its escape now decides, unless the leader declares Unicode.

**Test.** `MarcSpellingsTest`. Of 20,000 generated titles in all sets and both halves, 4,857 differed from YAZ 5.34 before, and none does now. Twelve real files give the same fields as before.

**Cost.** A record with such zero bytes is now a reject.
