# Labelled non-matches counted as matches

**Found by** an independent test of matching and training.

**How it showed.** Under `id_l,id_r,reviewed,isMatch`, under a nameless label and under Splink's header, a perfect job had five missed matches.

**Cause.** The third column was the label whatever followed, and nameless columns were dropped with their values.

**Fix.** Unless the header names the label, `UnnamedLabel` judges whole columns. It refuses a filled nameless column, a third column that never varies beside one that does, and a second column of labels that contradicts the third.

**Wrong guess.** The first fix judged single cells. An independent test of it showed that a score of 0.97 or the sex `F` refused sound labels, and that the words `same` and `different` still passed.

**Test.** `EvaluationTest.aHeaderThatLeavesTheIdsOrTheLabelInDoubtIsRefused`.

**Not taken.** Refusing every header of four columns without a named label would also refuse `id_l,id_r,same,comment`.
