# MARCXML records within their limit exhausted the heap

**Found by** an independent test of the clients.

**How it showed.** Five files with records of 15 MB, loaded at once, failed with 500.

**Cause.** A load's reservation did not grow with its record. A value was held as a builder and a string of two bytes a character, and twice as bytes.

**Fix.** `MarcXmlReader` announces its largest record, and `MarcXmlRecord` passes a long value on in pieces.

**Test.** `AnnouncedMemoryTest`.

**Cost.** Loads with a record of several megabytes take turns on a small node.

**What failed.** Taking turns alone was not enough: the five loads still ran out of memory until the copies were gone.
