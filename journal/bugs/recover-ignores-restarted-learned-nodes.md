# The cluster commands said that no node answers while learned ones did

**Found by** an independent test of the fix for [copies on learned addresses](cluster-commands-fall-back-to-a-copy.md).

**How it showed.** After a power cut the only listed node stayed dead. Three learned voters ran without a leader, and `cluster recover` said "no node answers".

**Cause.** A learned node that has had no leader since its start was dropped without a word.

**Fix.** The message names those nodes, and says to list one in the connection file. They are still not used: a restored copy has the same id and move until its first leader, and acting on a copy is worse.

**Test.** `MovedClusterIT.commandsTakeNoCopyOnALearnedAddressForItsOriginal`, which fails without it. It had pinned the false message, and now also uses learned nodes that are no copy.

**Still open.** One listed address is thus not always enough, which `MovedClusterIT` has as a known issue. An untried rule would trust such nodes if most of the best log's voters answer at their logged addresses.
