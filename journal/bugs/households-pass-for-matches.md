# Without labels, `train` took households for matches

**Found by** [the trials of training](../training.md).

**How it shows.** In data without duplicates, the members of a household become the matches. A warning says that most matches disagree on a field.

**Cause.** These two inputs give the same levels in every pair, and column names mean nothing to training:

| input | the pairs agree on | and disagree on |
| --- | --- | --- |
| households without duplicates | surname, street, postcode | forename, birthday |
| two lists of the same customers | name, birthday, town | telephone, customer number |

**Fix.** `train` refuses both, and names the fields. The caller states the missing fact, with `--labels` or with `may_change: true` on those comparisons.
A tester found that it also refused a file which fixes their `else` at 0 or more, as files before `may_change` could. That states the same, and now passes.

**Test.** `EngineTrainingTest.dataWithoutDuplicatesIsRefusedUnlessItsFieldsMayChange`.

**Cost.** The second input needs that mark.

**`suggest` and `dedupe`** at first only warned, as their users have no file to mark. They now refuse too, and name the columns. `--may-change COLUMN` states the fact, and writes the mark (`EngineSuggestTest.householdsWithoutDuplicatesAreRefused`).
So a table whose duplicates differ in a compared column, such as the clerk who entered them, needs that option.
