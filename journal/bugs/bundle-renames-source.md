# A bundle saved a source under another name

**Found by** an independent test of release 0.4.0, three times.

**How it showed.** With eight or more small files, `The "Annex".csv` was saved as the source `The %22Annex%22` and reported as not saved. Jobs saw the library twice.

**Cause.** The client escaped part names as browsers do, which cannot be undone. The node's parser also decodes MIME words.

**Fix.** The client sends names in the form of RFC 8187, which the node's parser reads exactly. A plain part name that may or may not be escaped is refused for a bundle.

**Test.** `CommandsIT.aBundleKeepsEverySourcesName`.

Decoding `%22` on the node was ruled out: curl does not escape `%`, so a name that really holds it would change.
