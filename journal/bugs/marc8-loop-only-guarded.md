# marc4j's endless loop on damaged escapes was only guarded by guesses

**Found by** a reading of [the journal](../reading-marc.md).

**How it showed.** It did not: 600,000 jumbles of escapes all ended. But one guard blanked escapes before marc4j rewrote the
text, and the other counted faults, which one of the loops never reports.

**Cause.** In multibyte text, `AnselToUnicode.convert` does not pass an escape that selects nothing, or that ends the text.

**Fix.** Every turn of the loops that can stand still asks the code table whether a character is a mark. `Marc8Converter` counts
those calls, and makes the record unreadable after three for each byte. That replaces the count of faults. Blanking stays as a repair.

**Test.** `Marc8ConverterTest`, whose second text never ended. The jumbles and the real MARC-8 files give the same records as before.

**Cost.** None seen.
