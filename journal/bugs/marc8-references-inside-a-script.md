# A numeric reference inside Arabic, Hebrew or Cyrillic became letters

**Found by** a tester, who compared the readers before and after [the fix of sound MARC-8](sound-marc8-garbled.md).

**How it showed.** `&#x2116;` between Cyrillic letters loaded as `&#Ь2116;`, with exit 0. So did the direction mark `&#x200F;` in Arabic and Hebrew, each in its own way.

**Cause.** `Marc8Text` looked up the reference's bytes in the script's table. marc4j had known references in any set.

**Fix.** A reference stays ASCII in every set. That includes Greek, where marc4j had garbled it too.

**Test.** `MarcSpellingsTest.aReferenceNeedsNoEscapeToAscii`.

**Cost.** One more comparison for each character in another script than Latin.
