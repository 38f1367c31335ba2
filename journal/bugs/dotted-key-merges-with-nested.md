# A JSON key `a.b` was merged with a nested one

**Found by** an independent reading of the readers.

**How it showed.** `{"a.b":1,"a":{"b":2}}` gave one list.

**Cause.** The check for two keys of one name compared the names after flattening.

**Fix.** It compares their paths, and the record is unreadable.

**Test.** `JsonLinesReaderTest.aKeyWithADotIsNotMergedWithANestedOne`.
