# The MARC preset

**Problem.** Reach precision 0.99 and F1 0.96 on the California Digital Library's HathiTrust pairs,
with a sum of weights in which a missing field adds 0, and without merging generic titles.

The first 5,104 labelled pairs were used for tuning. The other 5,104 were scored only when the weights
were fixed. After that, a test showed that shared identifiers joined "Part I" with "Part II", so part
numbers became a veto. That moved the held-out F1 from 0.963 to 0.961. The rule on
[sparse records](#sparse-records) came last, and moved it to 0.960.

| pairs | precision | recall | F1 |
| --- | --- | --- | --- |
| tuning half | 0.997 | 0.922 | 0.958 |
| held-out half | 0.997 | 0.926 | 0.960 |

With about 2,500 true pairs a half, F1 is uncertain by about 0.005, so the target is met without margin.

## Precision on this set says little

Only 65 of 2,497 non-matches in the tuning half share a blocking key. Nearly any weights reach 0.99,
and a search for the best F1 merges things that it must not. So the weights were searched by
annealing under constraints, written as patterns of agreement that must or must not match: a short
title with another author, a record without year or pages, an agency's reports that differ in a word.
`MarcPresetTest` holds the main ones.

| option, on the tuning half | F1 |
| --- | --- |
| first weights, set without search | 0.911 |
| searched, titles equal or within one edit only | 0.928, and one constraint broken |
| plus "one title starts with the other" | 0.957 |
| plus "all words of one are in the other" | 0.962 |
| plus titles that differ in a word, and differing pages, under the loosest constraints | 0.966 |
| the strictest constraints: no match without year, with other pages, or on title, author and year alone | 0.947 |
| chosen: strict for short titles and agencies, lenient for long titles and personal authors | 0.959 |

The rows do not share one set of constraints, so compare neighbours only.

## Two new levels

One true pair in eight has a subtitle on one side only. I expected a list of a title's beginnings to
express that, but a list holds a level for any two equal elements, so "Flood insurance study" would
join every town. Jaro-Winkler has the opposite fault: it rates two towns above a dropped subtitle.
Hence `first_words` and `token_overlap`, both on the fast path as joins.

## What stands in for term frequencies

A sum cannot say "this title is rare". Three cheap signs do: both titles have 18 or 28 characters,
the page count has three digits, and the author is a person. `{default: 1}` turns a missing edition or
part into a value, so a record that states none cannot match both the first and the second.

## Sparse records

The searched weights let a long title, a personal author and a year make a match. A record with nothing
else then joined a British and an American edition of one year, which did not match each other. Now 7
of those points need evidence that both records say more. Differing pages also cost one point more, or
a record with just the pages of one edition would still have reached the other.

| what counts as evidence, on the tuning half | true pairs found | F1 |
| --- | --- | --- |
| nothing is needed | 2,408 | 0.959 |
| both give pages, volumes or a publisher, or they share an identifier | 2,398 | 0.957 |
| the same, or the same place | 2,405 | 0.958 |
| chosen: that, with the dearer pages | 2,404 | 0.958 |

The held-out half was scored once, for the last row. The matches among the government records stayed at 635.

## Government records as the hard test

Among 7,695 records from six state sets, 572 are flood insurance studies. No entity holds two
different flood titles, and the largest entity has 4 records. All 584 pairs with the same 001 match.
Reading the other matches changed the weights three times:

- "C-4's in Guam trade." joined the House and the Senate report of that name. A dropped subtitle now earns less.
- Rate books of different states shared an OCLC number and an LCCN. A conflict of document numbers now outweighs both.
- With document numbers removed, a bare "Flood insurance study." matched many towns, and Conshohocken matched West Conshohocken. Under the final weights no two towns match even then.

## What is still missed

Of the tuning half's true pairs, 2% share no key, mostly because the years differ and there is no page count to share. About 1%
are two or more years apart, and 0.7% are print against microform or online. The labels call these
the same; the preset does not, on purpose. A rule on publisher, year and pages would add 0.001 to F1
and make the largest blocks of a national catalogue, so it was left out.
