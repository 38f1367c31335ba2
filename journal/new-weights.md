# New weights rewrite factored pages

## The problem

A job that changes only weights, prior or threshold should compare nothing, cost at most a tenth of a full job, and keep an exact histogram.
Ordinary pages hold [for any weights](outcomes-apart-from-weights.md). Highest scores, match files and the headers of factored pages do not.

## Options for factored pages

Only the last was built.

| design | why not, or why |
| --- | --- |
| Each reader adds the lines again | That took 0.97 s for 197 million pairs, where a scan for matches took 0.42 s. It moves the job's work into every read. |
| New headers in a side file | It saves copying the lines. Weights that are not multiples of 1/256 have no such header, so readers would still need a second, slow way. |
| Write such files again, with the same packed lines | Chosen. No reader ever meets a page of other weights. The job stores those files a second time. |

If the new weights allow no factored page, the pages become ordinary ones. The kernel that adds weights also gives whole outcomes, a few digits at a time, when it is given digits as weights.

## The histogram

A count by outcome is kept as it is. Any other is counted again from the pages, without the masked pairs.

The pairs of records that went are scored again and subtracted. A pair may then lie in another kind of page than before, so the sum of hashes no longer matches. `verify` compares a masked result's counts by outcome or by score instead.
Bins never become narrower by subtraction. A result with bins is therefore counted again from its files, which needs no full job.

## Costs

Processor seconds of five nodes on four cores, which other work shared. The figures come from `benchmarks/layers.py`, except the last row, which was run separately on the same cluster.

| | new weights | the same on 30 layers | a full job |
| --- | --- | --- | --- |
| Five fields, 1.8 million records | 0.9, 1.1, 1.1 | 3.7 | 18.9 |
| MARC, 270,000 records | 3.2, 3.4, 3.2 | 6.3 | 31.5 |
| The same, with a prior that allows no factored page | 21.5 | | 93.9 |

The run on 30 layers was the nodes' first of this stage, and the full job only their second, so both include compiling.
In the last row, the matches and the histogram equalled the full job's, but the result took 202 MB against 97. The converted pages list plain runs, without reference rows or exceptions.
