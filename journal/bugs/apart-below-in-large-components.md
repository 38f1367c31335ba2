# `apart_below` let vetoed records share an entity in a component of over 1,000

**Found by** a reading of the documents against each other.

**How it showed.** In a chain of 1,001 records, the two at its ends shared an entity although they scored below the limit. With 1,000 they did not.

**Cause.** Large components were searched only for the conflicts that the result stores, which are those of records with a shared key.

**Fix.** The owner cuts a large component into slices, with the records of each common key together. All workers score the pairs of slices that have no such key in common, leave out pairs that share any key, and add to the same sums of conflicts as the stored pairs do. Classes of equal conflicts then work as before, and only those with such a conflict are tested against classes that share no key with them. `explain` scores up to 500 records of each entity when no stored pair tells.

**Test.** `EntityRulesTest`, whose definition no longer has the exception: `recordsThatShareNoKeyConflictInAComponentOfAnySize` and `equalsTheDefinition`. `EntityFaultsTest` strikes the two new stages.

**Cost.** A component that is one block costs one more pass over its records. A long chain costs the scoring of all its pairs.

Scoring at the owner while it joins was ruled out: it would hold every record, and use one thread. Counting stored conflicts twice would have been simpler, but gives members with equal conflicts different sums, and so fills the owner with classes.

An independent test found that the first version crashed on a job without comparisons. All its pairs score alike, so the new stages are left out (`EngineTest`).
It also tested every class against all others, so a chain of 20,000 took 73 s in place of 6.
