# Outcomes apart from weights

## The problem

Result files store outcomes, not scores, so a job that changes only weights could keep them. Two things in the manifest stood in the way.
Each part carried its highest score, by which readers skip files; under new weights they would skip files with matches. And beyond 65,536 outcomes, the histogram counts by score.
Nothing said which weights those figures were for, and `verify` did not check the highest scores at all.

## Options

Only the last was built. The sizes of the others are arithmetic.

| design | why not, or why |
| --- | --- |
| Keep every outcome in the histogram | That was release 0.4.0. With 20 comparisons, 2,400 records gave an outcome for most pairs, and reading the result ended four of five nodes (bugs/committed-result-kills-its-readers.md). |
| For each part, the levels that occur in each comparison | Small and free of weights, but the bound is the sum of the best levels, whichever pairs have them. Nearly every file has each level somewhere, so few would be skipped. |
| For each part, its best outcomes | "Best" assumes that earlier levels weigh more. A job file need not say so, and a missing value ranks anywhere. |
| For each part, the set of its outcomes | Exact, but as unbounded as the histogram. A bitmap over 65,536 outcomes takes 8 KiB a part, which the leader would build and each reader decode. A second way would still be needed beyond the limit. |
| Weights only in a summary that names them, and that the files give again for any weights | Chosen. |

My first plan was the set of outcomes for each part. It fell when I saw that the exact counts are stored already: every page's header lists its outcomes with their counts, without any limit.

## What is stored now

- The files, the parts, the index and the count by outcome do not depend on weights, prior or threshold. That count is left out if there are over 65,536 outcomes.
- `ScoreSummary` holds each part's highest score, the histogram by score if there is none by outcome, and a hash of the weights and the prior.
- `Manifest.read` takes the job, and refuses a summary of other weights. So a stale summary cannot make a reader skip a file.
- `FileAudit` computes the summary from the pages' headers, and `verify` now reports a file that holds a higher score than the manifest lists.

`OtherWeightsTest` runs a job under two sets of random weights, with 3 and with 16 comparisons. The files are equal byte for byte, and the first result gives the second's summary exactly, also beyond 65,536 outcomes.

The cost is that a job which reuses a result must read its files once, on their holders. It scores no pair. A job's own tasks do what they did before, and log the same summaries.

## Later: factored pages

[Factored pages](factored-tiles.md) count their pairs by score, so their headers and the manifest's count hold only for the job's weights, and their files differ between weights. Their lines still give every pair's levels under any weights.
A job with other weights [writes those pages again](new-weights.md).
