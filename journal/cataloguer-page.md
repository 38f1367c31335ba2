# A page for cataloguers: reasons by trial, and lists of bounded cost

All times are wall times through the `ui` proxy, on four cores of a machine whose load was about 60.

## Problem

A trial with real records could neither find a wrong merge nor correct it. The page searched only by id, and explained a pair with
values such as `yes a` and `691srp19`. It also read only jobs, which are dropped, while a cataloguer works on what is published.

## Reasons in a cataloguer's words

The preset's comparisons are not named after what they test. `full` compares titles. `type` gives 42 for an OCLC number.
`names` gives -18 at the level "both records are full", which holds only because the names differ. `medium` derives from a dozen loaded fields.

| option | outcome |
| --- | --- |
| A sentence in the page for each level of the preset | Not built. It is wrong once a user edits the preset, and gives other jobs nothing. |
| A label for each level in the job file | Not built. It could give the best words, but no existing job file has labels, and a label can outlive its rule. |
| Follow the derived fields down to the loaded ones that differ | Rejected on paper. A print record and an online record that also differ in their encoding level would get the veto blamed on both. `PairReasonsTest` keeps that case. |
| Change one loaded field, score again, and see whether the weight moves | Chosen. It needs no knowledge of the job. |

Trying each field alone would name nothing when two fields each suffice for a veto. So a trial that changes nothing stays in force.

I took up to two real pairs of every score from -330 up: 776 pairs with 6,913 weights. Every recomputed score equalled the stored score.
A comparison took 34 ms in the median and 390 ms at most. Most weights had one cause, and it was the expected one (model-labelled): of 84 vetoes by `medium`, 82 were
traced to the carrier and 2 to the extent. `type`'s 42 was always traced to an OCLC number.

What the survey and the screenshots showed to be wrong:

- Some causes are true but unhelpful. The level of cataloguing raises the cost of a missing edition, and the fingerprint differs whenever anything does. The page leaves those two out when there is another cause.
- Up to six comparisons weigh the title, some for and some against. The page sums the weights by topic.
- "Different title" above two long titles did not show that one says "Processings" for "Proceedings". Words that the other record lacks are now marked.
- The 17 members of the largest entity looked identical in a list. A list now shows the government document number too.

Two weaknesses remain. Several causes share a weight equally, though one usually matters more. And when the score and the entities disagree, the page says
"through other records, or by a decision" without the chain, because the chain needs the job's pairs.

## Lists whose cost does not grow with the data

| list | how it is bounded | 129,339 real records, 3 nodes | 1.8 million generated, 1.3 billion pairs, 5 nodes |
| --- | --- | --- | --- |
| A job's largest entities | A million records name candidates, which are then counted exactly | 26 to 79 ms | 111 to 344 ms |
| Weakest matches | Up to 256 files, each reduced to 200 pairs on its holder | 62 to 79 ms | 0.45 to 0.88 s |
| Near misses | The same | 74 to 187 ms | 1.8 to 2.1 s |

These are five calls each. On the real records, all three lists had the scores or sizes that the full exports give. Two seconds is too long for every Back, so the page keeps a job's lists.
Nothing was measured at 900 million records.

An exact list of the largest entities would need another distributed pass in every `entities` command, because an entity's members lie in all parts. `publish` makes that
pass anyway, so the page's list is exact. The sample serves to warn of giants: at 900 million records, an entity of 11,443 has about 13 members in it, and one of 1,000 has one.

My first scan scored every entry of a page's list of outcomes, and failed on real records: the list also has an entry for skipped places.

## ISBNs

`find isbn=...` could have compared ISBNs silently, but `find` promises the records that have the words. So ISBNs have their own option, which uses the job's `isbn` normalizer on both sides.

## Decisions through the proxy

The [proxy](web-page.md) passed on only GET. It now passes on one POST, to `overrides`, and only as JSON, which a form on another site cannot send.
The page repeats an unanswered decision under the same idempotency key. Enter in the form's fields does nothing where there are two choices, since the browser would press the first.
