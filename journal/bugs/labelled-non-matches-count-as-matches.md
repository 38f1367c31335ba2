# Labelled non-matches counted as matches

**Found by** an independent test of matching and training.

**How it showed.** Under `id_l,id_r,reviewed,isMatch`, under a nameless label and under Splink's header, a perfect job had five missed matches.

**Cause.** The third column was the label whatever followed, and nameless columns were dropped with their values.

**Fix.** Unless the header names the label, a row is refused if a further column holds something like a label that says otherwise.

**Test.** `EvaluationTest.aHeaderThatLeavesTheIdsOrTheLabelInDoubtIsRefused`.

**Not taken.** Refusing every header of four columns without a named label would also refuse `id_l,id_r,same,comment`.
