# In MARC-8 with an open script, a subfield can run into the one before it

**Found by** an independent test of the fixes to MARC originals.

**How it showed.** With Cyrillic still in force at the delimiter, `$aдар$BStack` came back as `$aдарЭбStack`, also in 0.6.0.

**Cause.** MARC-8 requires a script to end before a delimiter. Some systems turn the byte of Э into a delimiter, and marc4j turns that back.

**Fix.** None; it is a known issue. A damaged `дарЭб` and a subfield `$B` after an unclosed `дар` have the same bytes.

**Test.** `WholeOriginalsTest.aCapitalCodeEndsAScriptThatWasLeftOpen`, expected to fail.
