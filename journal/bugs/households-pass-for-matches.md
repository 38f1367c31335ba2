# Without labels, `train` takes households for matches (open)

**Found by** [the trials of training](../training.md).

**How it shows.** In data without duplicates, the members of a household become the matches. A warning says that most matches disagree on a field.

**Why it stays.** These two inputs give the same levels in every pair, and column names mean nothing to training:

| input | the pairs agree on | and disagree on |
| --- | --- | --- |
| households without duplicates | surname, street, postcode | forename, birthday |
| two lists of the same customers | name, birthday, town | telephone, customer number |

The warning could be a refusal, but it fires on both, and the second is ordinary. `--labels` states the missing fact.

**Test.** `EngineTrainingTest.householdsWithoutDuplicatesAreRefused`, a known issue.
