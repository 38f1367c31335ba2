# Folders left by a move hid the voters, and a recovery took their log

**Found by** an independent test of the operator's tools.

**How it showed.** Voters were moved or replaced under their names. After a power cut the old machines booted too, and no leader came. The advised `cluster recover` then started from an old folder, without a confirmed load.

**Cause.** The search for logs kept the first answer under each name.

**Fix.** It keeps one answer for each address. A node already counted as a voter only at the address that the best log gives.

**Test.** `HistoryIT.aReplacedFolderDoesNotHideTheVoterOfItsName`.

**Cost.** None.
