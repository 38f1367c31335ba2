# The preset merged "Vol. 2" with "Vol. 2, Cumulative author index"

**Found by** an independent test of the clients and the preset.

**How it showed.** They matched with no shared identifier, as did "Author and subject index", "Sachregister" and "Appendice".

**Cause.** An "index" after two words counted as a subject, as in "Consumer price index", and one after "and" as an addition to the volume. The other two were not in the vocabulary.

**Fix.** The usual kinds of index, and compounds of "Register", are read as an index with a name.

**Test.** "A volume is not its index of any kind" in `marc-cases.txt`.
