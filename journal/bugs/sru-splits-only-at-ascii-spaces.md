# SRU split a term only at ASCII white space

**Found by** a tester of `serve`.

**How it showed.** Two words with the space of a Japanese keyboard between them found nothing. `adj dog-bites` found "Man bites dog".

**Cause.** `SruIndex` had its own idea of a word.

**Fix.** It splits as `find` does. `adj` on letters that a sign joins gets the diagnostic for a phrase.

**Test.** `SruSearchTest.anyWhiteSpacePartsTheWordsOfATerm`, and a case of `aRequestGetsItsDiagnostic`.

**Cost.** None.
