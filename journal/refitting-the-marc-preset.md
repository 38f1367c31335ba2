# Refitting the MARC preset, and making it cheaper

**Problem.** The preset compared 23.1 million pairs among 129,339 records of the U.S. Government Publishing Office, and 19.4 million of them were sheets of one map series.
It parted true copies over a script, a calendar, a retired language code, a class number or a vague 007. Its F1 on HathiTrust's validation pairs was 0.959, and the aim was 0.97
with no two towns' flood studies in one entity. **That aim was missed: F1 is 0.964 on the held-out half.**

The pairs were split by a SHA-256 of their ids, into 5,034 for tuning and 5,174 held out. Only the first half's errors were read. The second half was scored about twenty times
to accept or reject a change, and earlier versions of the preset had seen both. So its figures are an upper estimate. Judgements of government records are model-labelled.

## The open date

| blocking | pairs | records that change their entity |
| --- | --- | --- |
| before | 23,115,724 | |
| the part's number in both rules on the title | 4,284,631 | 0 |
| the title's numbers in the rule on the year, if the date is a whole century (chosen) | 4,559,557 | 0 |

The first option parts two copies whenever only one has the part in 245 $n, and takes the series' giant out of the MARC night.
We had expected the second to need a new field of the reader. It does not: the stored `date` says "[between 1900 and 1999]", so the change also works on what release 0.5.0 loaded.
The title's numbers are the same wherever a cataloguer has put them. The night has no such date, and keeps its pair count.

**A fifth of the pairs is far from a fifth of the cost.** On one warm node of a busy machine, the job took 7.4 and 6.1 processor seconds before, and 6.5 and 5.9 with all the changes on this page.
In the first pair of runs, the tiles fell from 2.1 to 0.8 s. But the keys and the small blocks cost more than the tiles, and the mends below add to them.
Preparing a record took 8.3 to 8.8 µs before, and 9.0 after. `dedupe` takes 2.5 s for 740 records with either preset, and about 0.3 s more once a record has a Han character.

We also looked for levels to drop, by counting the pairs that reach each. Every level but one is reached by a labelled pair, a government record or an invented case.
That one lets an OCLC number lift the veto on another publisher, which pairs without identifiers cannot show. So no compared field was dropped, and the mends below add six on balance.
The largest field is still the readings of a sheet's number, at 268 of 1,390 bytes for a record in two states' files.

## Missed copies, by kind

No stored field changes its rules, since `run` would then refuse the batches of 0.5.0. Three new fields only add to the old ones.

| kind | mend | what lost |
| --- | --- | --- |
| An 880 is spelled or spaced otherwise | Only Han characters are compared there, in their simplified forms. Romanization hides homophones only for them. | A list of equal letters would not cover Korean spacing. |
| A mark of direction starts 880 $6 | The reader skips the mark, and keeps that field out of the fingerprint. | |
| Another calendar | `year` is a list, with the Gregorian years of the imprint. | Adding every imprint's first year joined a reprint to its original. |
| A retired language code | A `replace` list in the preset. `scr` becomes all its successors. | |
| 086 of two schemes | Each record's schemes include the word 1, so a record that names none conflicts with all. | |
| 086 $z | A cancelled number costs 40 in place of 90. | At 0, different sheets of a forest's map matched: a cancelled number is often a neighbour's. |
| A vague 007 | `other_carrier` adds the carrier that the description names. | |

The government records gain 61 matches and lose none. Of these, 58 join a record to its copy with a corrected class number, and one mends a slip in a coded year.
Two join a serial, which has a bare stem, to a record with the number of one issue, and could go either way.

ICU takes 0.7 to 0.9 s on a busy machine to load its rules for Chinese, so they load at the first Han character.
Simplifying makes "mo" and "mr" equal in the MARC night's Han alphabet. No two stems collide, as every stem has exactly three vowels.

## Weights

| | tuning half: true, false, F1 | held-out half |
| --- | --- | --- |
| before | 2,306, 5, 0.9570 | 2,399, 2, 0.9602 |
| the mends above, and a card's printed year beside its coded one | 2,311, 5, 0.9581 | 2,405, 2, 0.9614 |
| the same with `train --labels`, vetoes fixed (6983de3d, taken out) | 2,382, 11, 0.9720 | 2,478, 7, 0.9754 |
| chosen | 2,329, 7, 0.9616 | 2,419, 3, 0.9641 |

**Training reaches the figure and ruins the catalogue.** Among the government records without identifiers and class numbers, its matches rise from 30,989 to 748,179.
It puts several flood titles into each of 490 entities, and gets 282 pairs of the invented cases wrong. The labels hold hardly any look-alikes, so they teach that all of them match.

An integer program fitted the weights under the invented cases and the government records. It gained 8 pairs on its own data and lost 1 in three-fold cross-validation.
After the changes below, it gained 2 held-out pairs and again none in cross-validation. **The old weights are as good as their constraints allow**, so they stay.
A reweighted hinge loss moved some sixty weights for no clear gain. New levels were then tried, each alone:

| change | true and false pairs gained: tuning; held out | kept |
| --- | --- | --- |
| On a card from before 1970, equal pages count as two equal counts do, given persons as authors or 100 pages | +8, +2; +9, +1 | yes |
| The same, given both | +6, +2; +4, 0 | no |
| An old set may be a single volume | +6, 0; +3, 0 | up to four volumes, as a set of 9 matched one of 2 |
| A slip in a name within an old book's title | +2, 0; +2, 0 | yes |
| A meeting's place may differ if its date and two counts agree | +3, 0; +2, 0 | yes |
| A body's name within another | +3, 0; +2, 0 | no, it joins sibling agencies |
| Old cards may be a year apart | +2, +1; +2, +1 | no |
| One wrong digit in the pages; one wrong letter in the publisher | +2; +1, and none held out | no |
| A blocking rule on title and surname | none | no |

The first row has a price. Two old cards of "The bats of the coast" and "The cats of the coast" now match, if author, year, publisher and pages all agree.
Such slips are common in the labelled pairs, and such twins occur only in our inventions. The preset's outcomes now leave room for exactly one comparison of one level.

More fields would not help. Equal subjects, sizes, statements of responsibility and authors' dates are no commoner in the 71 near misses than in the 22 near false pairs, except for the size, which 86% of the government's look-alikes share too.
Another 104 of the tuning half's true pairs score -60 or less, nearly all by a veto, mostly for another year or a microform.

## Two towns were merged

The full set of 6,292 flood studies showed a fault that smaller samples had hidden. Without identifiers, "town of Hancock, Maine, Hancock County" matched
"town of Cranberry Isles, Maine, Hancock County", as a set of words holds "Hancock" once. `repeats` now marks a word's second occurrence.
Two points more for words left out would have parted only this pair, and lost two held-out ones. Three entities still hold two flood titles, and each is one town in two spellings.

## What frequency would add

A bare "Flood insurance study" without identifiers still matches every town with the same year and pages. Only `apart_below` keeps those towns apart.
Closing that gap by a weight costs 11 and 18 true pairs in the two halves, because the sum cannot tell a title of 6,000 records from a title of two.
With a title's frequency, rare titles could take the trained weights, and common ones today's. The gain is at most the 0.011 between those two rows.
The invented look-alikes have rare titles too, so keeping them apart would leave less.

[Generic titles](generic-titles.md) later closed this gap without frequency, and parted the bats from the cats.
