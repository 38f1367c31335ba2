# `explain` of two parted entities of 100,000 records gave no answer

**Found by** an independent test of the fixes to `explain`.

**How it showed.** For entities of 131,072 and 98,928 records with one vetoed pair between them, there was no answer in 170 s.

**Cause.** The [search for the pair](explain-finds-no-chain.md) scored all 13 billion pairs on one thread.

**Fix.** It scores about a billion pairs at most. Beyond that, it scores each member of either entity with the first members of the other, which finds a conflict that many records share.
Overrides and sources are still checked in full, so the rule is known even if the pair is not. The command then names the limit. The case took 69 s in one run on a busy machine.
A large group's members are also read twice, where they were read three times.

**Test.** `EntityExplainerTest.twoHugeEntitiesAreExplainedWithoutScoringAllTheirPairs`.

**Cost.** A lone pair deep in two entities of over 30,000 records each may go unnamed. Finding it always would take a run on all workers, or storing the pair with the entities.

**Still open.** Neither was built. `EntityExplainerTest.aLonePairDeepInTwoHugeEntitiesIsNamed` is a known issue.
