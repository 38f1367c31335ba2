# A member refused a move while two voters were down, if each voter listed only the others

**Found by** an independent test of the fix for [copies on learned addresses](cluster-commands-fall-back-to-a-copy.md).

**How it showed.** A worker whose seeds were the three live voters of five stayed out, and spoke of a copy.

**Cause.** A seed needs [a majority of all voters](minority-of-voters-vouches-for-seeds.md), and a voter did not vouch for its own address.

**Fix.** A voter counts as one of its own seeds.

**Test.** `MovedClusterIT.votersThatListOnlyEachOtherVouchForThemselves`, which fails without it.
