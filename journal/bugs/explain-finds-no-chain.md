# `explain` found no chain and named no rule in a component of over 1,000 records

**Found by** a reading of the documents of release 0.4.0.

**How it showed.** For the ends of a chain of 1,001 records, `matches` was empty. Where the forbidden pair lay beyond the first 1,024 records of an entity, or the first 500 if it shared no key, `kept_apart` was null.

**Cause.** The search for a chain gave up after 50 look-ups, and that for a low score after a fixed number of records.

**Fix.** If the search from both ends fails, the matches of all members are looked up, 2,048 records at a time, until a spanning forest connects the two.
The search for a low score covers both entities whole. It scores tiles and holds only compared fields, which makes that affordable, and replaces the separate search of stored scores.
The entity at which a chain leaves the first always has a conflict with it, so a chain always yields a rule.

**Tests.** `EntityRulesTest.theEndsOfALongChainAreExplainedByIt` and `aRuleIsNamedWhereverItsPairLies`. `equalsTheDefinition` now wants a chain and a rule at every size.
`aLargeEntityIsExplainedByAShortChain` had asserted the empty chain.

**Cost.** A hard case takes seconds where it gave up at once, and ends when its caller has gone.

## Beyond 100,000 members

That fix held at most 100,000 members, so a longer way through a larger component was still not found. A record beyond the list also passed for one outside its entity,
and an override there was reported as `apart_below`.

**Fix.** `MappedMembers` and `MatchForest` keep the members and the spanning forest in a mapped temporary file, as a load keeps its tables. The forbidden pair is sought page by page through both entities.
The search passes over the members of the forest's largest tree, as every match that leaves a tree is also found from its other end. A giant block on the way thus costs a few look-ups, and not all its pairs.

**Tests.** `EntityRulesTest.theEndsOfAChainOfOverAPageOfMembersAreExplainedByIt`, `EntityExplainerTest` and `MatchChainsTest`.

**Cost.** Tables of over 1 MiB need room on the node's disk, and a full disk refuses the request. A search that gave up at 100,000 members now goes on.
An answer is held on the heap, so a chain of over 12 MiB, about 175,000 steps with short ids, is listed only so far. Explaining its last record gives the rest (`EntityExplainerTest.anOverrideIsNamedThoughTheChainIsTooLongForAnAnswer`). At first, none of it was listed.

**What failed.** Lifting the limit on the heap: a chain of 100,500 records passed in 24 MiB, one of 300,000 needed 64, and one of a million 192.
Holding hashes in place of ids only moves the limit. A search that keeps only its frontier needs a look-up for each step of the chain, which is too slow.
We had guessed that a cure needs a run of its own.
