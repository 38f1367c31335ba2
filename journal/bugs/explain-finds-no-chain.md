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

**Still open.** A request holds at most 100,000 members, so a longer way through a larger component is not found (`theEndsOfAChainBeyondTheConsideredMembersAreExplainedByIt`).
A component has no limit and a request's heap has one, so a cure needs a run of its own and an answer in pages. That was not built.
Lifting the limit was tried on the search alone, with ids of up to 7 bytes. Among heaps from 24 to 256 MiB, a chain of 100,500 records passed in 24, one of 300,000 needed 64, and one of a million 192. That is more than the smallest node has.
Holding hashes in place of ids only moves the limit. A search that keeps only its frontier needs a look-up for each step of the chain, which is too slow for such chains.

Beyond those members, a job with only `one_per_source` named no rule, though it has no other. It now does (`EntityExplainerTest`). With both rules the answer still names none.
