# Four faults of training without labels

With labels, the same job files did well on public sets where `train` without labels lost up to 0.6 of F1. So the regression, the threshold and the entity rules were sound, and the faults lay in finding the matches.

Figures are the F1 of the pairs within entities, from one run each; training is deterministic. Restaurants, DBLP-ACM and Amazon-Google are public. The other sets are invented by `benchmarks/training/sets.py` with seed 1, and books by an earlier draft of its generator, with seeds 1 to 3. "Generated" job files were written by a script from a profile of the columns.

## The faults

1. **The refit drifts.** It holds non-matches to chance in their lost fields. One author's books reach loose levels far more often than chance, and a small class of matches took them over. Each class is now judged again after the refit.
2. **Few duplicates meant rejection.** With few known matches the test of rivals has no power, and rejected every large class, such as restaurants that differ only in the city. A class that has lost only fields with few values is now tested like a small one.
3. **The first guess punished loose agreement.** A late level's m fell below its u. It is now at least u.
4. **A record has one partner, and training ignored that.** With `one_per_source`, a record's pairs now compete.

Each by itself:

| set | 0.7.0 | only 1 | only 2 | only 3 | all four |
| --- | --- | --- | --- | --- | --- |
| books, seed 1 | 0.886 | **0.923** | 0.886 | 0.886 | 0.923 |
| giant | 0.846 | *0.837* | 0.846 | 0.846 | *0.837* |
| restaurants | 0.642 | 0.642 | **0.939** | 0.642 | 0.939 |
| restaurants, generated | 0.328 | 0.326 | **0.753** | 0.328 | 0.933 |
| Amazon-Google, `one_per_source` | refused | refused | refused | 0.114 | 0.593 |
| Amazon-Google, stated `false` | refused | refused | refused | *0.041* | *0.041* |

Change 3 gained nothing by itself on these sets, except that it ends a refusal. Change 4 was not run without the others; in a job with `one_per_source` it replaces the code that 1 and 2 change.

## Competing pairs

The pairs compete by belief propagation inside expectation-maximization. The model of the non-matches decided the result. Small voters have 30,000 entities, so that the sample is whole.

| non-matches | Amazon-Google | small voters | music | DBLP-ACM |
| --- | --- | --- | --- | --- |
| no competition (0.7.0) | refused | 0.887 | 0.801 | 0.985 |
| one class | 0.416 | 0.601 | 0.813 | 0.981 |
| one class, and never above the latent classes' probability | 0.071 | 0.800 | 0.802 | |
| a class and a share of matches for each rule | 0.411 | 0.786 | 0.794 | |
| the same, with a rule's own m in its key's fields | 0.427 | 0.786 | 0.809 | 0.981 |
| a class and a share for each rule, held to chance in lost fields | 0.429 | 0.874 | 0.817 | 0.986 |
| the same, with a rule's own m in all fields | 0.432 | 0.888 | 0.821 | 0.986 |
| **a class for each rule, held to chance, and one count of matches** | 0.593 | 0.887 | 0.822 | 0.986 |

One class looked right on products and papers, and would have cost voters 0.29. Competition does not help where most records have no partner: a namesake or a relative then has no rival. I first blamed the sampling, but the whole sample failed alike.
A share of matches for each rule was my own mistake. The levels already tell which rule found a pair, so that counts the rule twice.

The last row was chosen on these sets. With seed 2, drawn afterwards, small voters went from 0.889 to 0.889, music from 0.804 to 0.826 and febrl2 from 0.998 to 0.998.

## A sample of records with all their pairs

A sample of blocks hides a record's other candidates. So the workers draw up to 50,000 *anchors* by their ids' hashes, gather their keys, and then draw those blocks. That costs one more pass over the keys.

An anchor has all its candidates, but they lack theirs. A second hop would complete them, and multiply the sample by the pairs of a record. Instead a pair belongs to its record from the smaller source, and counts if that is an anchor. All pairs are then equally likely, and the matches cannot outnumber the smaller source.

With only 1,500 anchors, Amazon-Google gives 0.594 against 0.593, and DBLP-ACM 0.987 against 0.992. Three nodes of `384m` train the 234,281 voters in 9 s, and print the same file as one process.

Records of the largest source own no pairs. At first they were anchors too, which left a small source few. Now one more pass counts each source's ids, and the largest is left out.
Beside 600,000 invented people:

| small source | its true pairs | matches in the sample, before and now | F1 before | now |
| --- | --- | --- | --- | --- |
| 60 | 40 | under 3, 37 | refused | 0.961 |
| 600 | 200 | 9, 176 | 0.925 | 0.928 |
| 2,000 | 600 | 18, 553 | 0.934 | 0.942 |

Labels of all true pairs still use a sample of blocks. It held 15 of those 40 pairs, so training refuses them.

## The order of the rules

DBLP-ACM with the job generated without `link` fell from 0.991 to 0.981. `link` was not the cause: the job gave 0.981 with it too. It gave 0.991 once its first rule, the exact title, came last or was removed.
A pair counts under the rule of its smallest block, and most blocks of a match have two records, so the first rule won. Probably that rule's few non-matches, such as a journal's recurring columns, then learned to look like matches.
Of equal blocks, the rule with the most pairs now wins, in any order. That job gives 0.991. Seven other runs moved by at most 0.002, the only loss being 0.0002 on the job with `link`.

## All sets

| set | 0.7.0 | now |
| --- | --- | --- |
| books, seeds 1, 2, 3 | 0.886, 0.916, 0.876 | 0.923, 0.923, 0.908 |
| DBLP-ACM, the example's job | 0.985 | 0.986 |
| DBLP-ACM, generated with `link` | 0.991 | 0.992 |
| DBLP-ACM, generated without `link` | 0.991 | 0.991 |
| music | 0.801 | 0.822 |
| scholar | 0.935 | *0.934* |
| febrl, febrl2, historical | 0.995, 0.997, 0.920 | the same |
| households, voters, voters1 | 0.952, 0.873, 0.861 | the same |

Giant trades recall for precision: 0.80 and 0.90 became 0.97 and 0.74.
Amazon-Google with a wrong `one_per_source: false` was refused, and now gets a useless job: 3,605 of its 3,815 matches are variants within a source. Training warns from nine tenths on.
