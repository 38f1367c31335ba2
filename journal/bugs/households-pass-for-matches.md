# Without labels, `train` took households for matches (open for `suggest`)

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

**Still open.** `suggest`, and `dedupe` without a job file, only warn. Their users have no file to mark, so a refusal would leave the ordinary second input with labels as its only way. It needs an option that states the fact. `EngineSuggestTest.householdsWithoutDuplicatesAreRefused` is a known issue.
