# Latin-1 was read as MARC-8 against its leader

**Found by** a tester.

**How it showed.** `Tâoism`, in a record whose leader declares Unicode, loaded as `Tóism`.

**Cause.** One spelling that is rare in Latin-1 counted as proof of MARC-8, whatever the leader said.

**Fix.** `Marc8Evidence` refuses a file whose only proof is one spelling, in records that declare Unicode. A second spelling, an escape, a sign such as © before a year, or a clear record that declares MARC-8 settles it.

**What failed.** The first fix asked for two spellings in each record. It refused a real file of 383 records that declare Unicode, although 74 are not UTF-8.

**Test.** `Marc8OrLatinTest.oneSpellingDoesNotOutweighLeadersThatDeclareUnicode`.

**Cost.** A small, mislabelled file of MARC-8 with one accent needs `--encoding marc8`. The first clear records of an unchanged dump are parsed again.
