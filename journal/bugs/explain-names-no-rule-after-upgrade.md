# `explain` named no rule for entities that an earlier release had parted

**Found by** an independent test of the fixes for older results.

**How it showed.** 0.4.0 kept two records apart for their ISBNs, one of which had en dashes. After the upgrade `kept_apart` was null.

**Cause.** The forbidden pair shares no key, so its score was never stored. `explain` scores it again, and today's normalizers find no conflict.

**Fix.** If no pair is found and `one_per_source` is ruled out, the rule can only be `apart_below`. It is named, with null for the pair and its score.
The pair cannot be told without the earlier normalizers. Naming today's lowest score would be a guess.

**Test.** `EntityRulesTest.aRuleIsNamedThoughTodaysValuesHaveNoConflict`.

**Cost.** `kept_apart.id_l` and `id_r` may be null, where all of `kept_apart` was.
