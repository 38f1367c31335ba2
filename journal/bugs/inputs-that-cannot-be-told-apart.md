# Faulty inputs that have the bytes of ordinary ones

**Found by** a reading of the journal. These bugs are open, and `AmbiguousInputsTest` shows each as a known issue.

| the bytes | one sender meant | another meant | the safe default would refuse |
| --- | --- | --- | --- |
| the first 950 rows of a dump of 1,000 | an export that died | a library that withdrew its latest import, such as a package of e-books | every dump without a count, which no library system writes; or, by the tail alone, that withdrawal |
| `1,"Ahoy,said,1990` and `3,On 7",1980` in a first load | two rows from a writer that never quotes | one record of RFC 4180 | addresses and notes of several lines with commas |
