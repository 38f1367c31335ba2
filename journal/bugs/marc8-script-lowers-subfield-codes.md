# Capital subfield codes became small in a MARC-8 field with another script

**Found by** an independent test of the clients and connectors.

**How it showed.** With Cyrillic text in it, `952 $a $b $A $B` came back as `$a $b $a $b`, and no loss was counted.

**Cause.** Only such fields pass marc4j's forgiving reader, which takes a capital code for a mistake.

**Fix.** The original gets the codes back, from the field's bytes after marc4j has found its true delimiters. Derived fields and ids are as before.

**Test.** `WholeOriginalsTest.capitalCodesStayInAFieldWithAnotherScript`.

**What failed.** I guessed that the step which mends delimiters changed the codes; a later, private one does. marc4j has a system property against that, but it would also reach a program that embeds the library.
