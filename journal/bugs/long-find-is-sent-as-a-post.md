# A long `find` was sent as a POST

**Found by** an independent test of limits and rights.

**How it showed.** A title of 799 Cyrillic characters got "does not take POST".

**Cause.** The client made a form of every download with a URL of over 4,000 bytes, but only `pairs` takes one.

**Fix.** Only a list of records is sent as a form. A `find` has the URL's limit of 8 KiB.

**Test.** `MethodsTest.aLongSearchStaysAGet`.
