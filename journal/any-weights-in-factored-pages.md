# Factored pages for any weights

## The problem

A wide model with a weight such as 2.3 got layered pages, which [are slow and large there](factored-tiles.md). Weights that people write or fit are like that.

## Options

**Round the weights, or add them as decimals.** Both change scores in their last bits, and so which pairs reach a threshold. A score is defined as doubles added in order.

**Count by outcome (8288019a).** With digits for weights, the 16-bit sum gives 15 bits of each pair's outcome at a time. Each distinct outcome is then scored once, by the reference's arithmetic.
The lines are the same, and the page holds for any weights, so new weights need not rewrite it. It also replaces the pages that listed every place when a result got such weights.

One thread with AVX2 on a busy machine, under the preset with a prior of -48.1. All gave equal sums of squared scores.

| ns; bytes a pair | layered | by outcome, with a hash map | with a cache of one slot for each outcome in front | whole weights, by score |
| --- | --- | --- | --- | --- |
| One title | 31.5; 0.035 | 20.5; 0.010 | 8.7; 0.010 | 1.7 to 2.1; 0.009 |
| Varied titles | 64.3; 0.372 | 22.2; 0.030 | 13.6; 0.030 | 5.0 to 7.3; 0.024 |

Exact weights remain two to four times as fast, so counting by score stays. A reader that needs all pairs of such a page repeats the look-ups.

## Why two tilers remain

With that, every model could have factored pages. I forced the five-field night's giants through them, with their own weights:

| ns; bytes a pair | layered | factored |
| --- | --- | --- |
| Repetitive | 0.47; 0.0044 | 5.5; 0.0055 |
| Distinct | 5.2; 0.0170 | 11.0; 0.0225 |

A layered page touches only the pairs that depart from their reference. Deleting it would make that night's tiles about three times as dear. So the number of outcomes alone now chooses the tiler.
