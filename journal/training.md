# Learning weights without labels

Plain Fellegi-Sunter EM takes households for matches, because a surname, a suburb and a postcode go together. We wanted a model that survives this and giant blocks, and that beats Splink's entities without a chosen threshold.

`benchmarks/training/sets.py` invents the test sets, and `peer.py` runs Splink 4.0.16 with the same rules and levels: one EM session a rule, all sources as one table, and connected components at the best whole threshold. We tuned on seed 1 and DBLP-ACM's odd years. Figures are single runs on a busy machine.

## Finding the matches

A prototype in numpy gave these F1 of pairs, on seed 1:

| model | DBLP-ACM | historical | households | giant | music | voters |
| --- | --- | --- | --- | --- | --- | --- |
| EM with u from random pairs | 0.920 | 0.949 | 0.291 | 0.007 | 0.719 | 0.183 |
| one class of matches, and one of chance for each rule | 0.912 | 0.918 | 0.287 | 0.007 | 0.709 | 0.181 |
| the same, with the rules' classes free | 0.930 | 0.209 | 0.956 | 0.015 | 0.692 | 0.876 |
| a further class for each field, named by the truth | 0.959 | 0.949 | 0.949 | 0.930 | 0.821 | 0.898 |
| regression on the truth | 0.985 | 0.960 | 0.956 | 0.901 | 0.811 | 0.949 |

So many classes are enough, if something can say which of them are matches. Levels cannot: a household and a duplicate with a replaced forename have the same levels.
The records can. We counted *rivals*, pairs whose records each have other matches and none in common. Classes of relatives had 0.9 to 1.4 times the rivals of chance, and most classes of matches under 0.3. Look-alikes without duplicates have no rivals either, so a class is also rejected if its records have five times the usual partners.

Holding the rejected classes to chance in their lost fields, and fitting again, took the voters from 0.916 to 0.951. Using rivals pair by pair in a discriminative EM gained nothing, and took the giant from 0.853 to 0.389.

In Java, by F1 of entities (commits 4560f0c8 to b5ad56f6 have the switches):

| fit | historical | scholar | voters |
| --- | --- | --- | --- |
| one mix for all rules | 0.848 | 0.913 | 0.877 |
| its mean with the fit that merges the matches into one class | 0.888 | 0.913 | 0.876 |
| median of four, with a mix for each rule too | 0.921 | 0.936 | 0.869 |

At five million voters the median of four gave 0.737, and labels 0.817. Two more fits, which explore by rule and refit without, gave 0.789. Hence the median of six.

These did not pay: a second pass from the learned m (at most 0.003, and scholar lost as much), a second pass without pairs of one source (music fell from 0.799 to 0.755), ridges from 0.3 to 10 (no change), and testing classes down to log odds -4 (scholar fell from 0.935 to 0.884).

## Weights and entities

- Regression on the estimated matches shares evidence between fields that go together. Pooling levels that come out in the wrong order changed F1 by at most 0.004, and makes the table readable.
- Trimming giant blocks everywhere hid their false pairs: the giant set had 0.22, and 0.25 with labels. Counting them as non-matches in the regression gave 0.85. Counting them in the choice of the threshold took the labelled fit from 0.42 to 0.92.
- Judging thresholds against the components of sure matches let the truth itself percolate: historical had 0.864. Cautious entities as the context gave 0.921. A fixed threshold of 0 with `apart_below: -8` was within 0.008 of the search on every set.

## Wrong guesses

We thought that twelve sets were variety enough. The held-out half of DBLP-ACM, blocked on the year, then gave 0.396, and of 24 random job files on DBLP-ACM eight gave under 0.7, three of them 0.
The venue never agrees across the sources, so the best class was that of repeated editorials, and the true matches had "lost" a field. Random pairs reveal such a field, which is now neutral. All 24 then gave 0.978 to 0.999.
**So the even years are no longer held out.**

Thirty random job files on invented sets showed the rival test rejecting parts of large entities. Admitting likely classes that chains already connect, with a looser limit where most records have a match, took the two worst from 0.29 and 0.32 to 0.75. It also took the giant set of seed 2 from 0.920 to 0.803, by [a bug that was found later](bugs/train-misled-by-a-giant-block.md).

## Results

F1 of entities on seed 2 and the even years. The labelled column is in-sample, and from before the last fixes.

| set | `train` | with labels | Splink | Splink with frequencies |
| --- | --- | --- | --- | --- |
| DBLP-ACM, three job files | 0.982 to 0.985 | 0.984 to 0.985 | 0.895 to 0.932 | 0.937 to 0.944 |
| scholar | 0.942 | 0.948 | 0.906 | 0.876 |
| music | 0.804 | 0.828 | 0.549 | 0.590 |
| febrl | 0.9959 | 0.9965 | 0.9961 | 0.9951 |
| febrl2 | 0.9977 | 0.9979 | 0.9963 | 0.9957 |
| historical | 0.927 | 0.927 | 0.902 | 0.919 |
| households | 0.953 | 0.953 | 0.825 | 0.604 |
| giant | 0.920; 0.803 with that bug | 0.920 | 0.422 | 0.625 |
| voters, five sources | 0.875 | 0.885 | 0.810 | 0.626 |
| voters, one source | 0.857 | 0.858 | 0.803 | 0.615 |

We did not try Splink's single best links, which would help it on clean sources.

All of DBLP-ACM under `examples/dblp-acm.yaml` gives 0.986. The MARC preset, trained without labels on the HathiTrust validation records, gives precision 0.995 and F1 0.971; the preset's levels were tuned on those records.

On four cores, from files, five million voters take 8 s to train and 21 s to `dedupe`. On DBLP-ACM both take 1.7 s. The fit costs a few seconds whatever the size, so on small data it can cost more than a job.

## Still weak

- With levels that suit the data badly, training finds too few matches. Two of the thirty random job files gave 0.60 and 0.26, where Splink has 0.81 and 0.41, and labels 0.82 and 0.56.
- With 1% duplicates among many households, namesakes in one household are merged: 0.74, and 0.91 with labels.
- Households without any duplicates are taken for the matches. Only a warning tells.

## Memory on a node

The fit first ran outside the node's budget, in up to a fifth of the heap. Nodes of `512m` refused 129,339 real MARC records, with an estimate of 199 MiB against 47.
Heap histograms showed that the fit kept only about 100 MB. Its peak also held the file's bytes, and a list for every key with a single record. Both are gone, and the trained file is the same.

The fit now counts as its node's only task. Labels cannot be held under that reservation while the sample is drawn, as the drawing needs tasks. So they wait in a temporary file and are read twice.
A use of their own in the budget would have needed a floor on every node.

With labelled pairs of 50,000 such records, the task that saves the sample ran out of memory while it doubled its array. It now compresses as it gathers. Those nodes then refuse the fit, at 239 MiB against 145.
