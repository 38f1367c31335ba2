# Swapped letters as one edit

**Problem.** People swap neighbours when they type names and numbers. `levenshtein` counts that as two edits, and a limit of two also admits two unrelated slips.
`damerau_levenshtein` had to equal the reference in every scorer, and cost about as much as `levenshtein` on a giant block.

**Options.**

| option | verdict |
| --- | --- |
| Run the plain kernels at twice the limit, and check the survivors one by one | Not built. Among dates or short names, very many pairs are within four edits, and each would take the scalar kernel. |
| Add a mask for swaps to the plain kernels | Not built. Jobs without the level would pay for it in their innermost loops. |
| Give each kernel a variant | Chosen. The length and letter bounds, the bands, the shared prefixes and the joins all stay, as a swap changes no length and no letter count. |

All three variants use Hyyrö's rule (2003): a cell counts as a match if the two letters cross there, and the distance grew in the cell before on the diagonal.
In `EditBand` the rule only changes the input, so the variant makes two short passes and then calls the plain kernel. It gives up reading two letters at once.

**A trap.** The kernels that take a word of rows at a time start each word where the band does. A swap that ends in that column begins one column earlier.
Without that column, a swap across the edge of a word is missed at a limit of 1. `SwappedLettersTest` puts a swap at every place, and we saw it fail that way.

**Figures.** One block of 100,000 invented records (5 billion pairs), as a full job in one process on four cores of a busy machine. The figures are processor seconds of three runs in turn, after one to warm up.

| field and limit | pages | `levenshtein` | `damerau_levenshtein` |
| --- | --- | --- | --- |
| two words, 2 | layered | 4.5, 2.7, 4.1 | 4.0, 3.7, 2.6 |
| two words, 2 | factored | 5.6, 5.2, 4.9 | 7.0, 6.6, 6.2 |
| 4 to 12 words, 12 | layered | 10.1, 10.0, 10.1 | 18.0, 18.6, 18.2 |
| 4 to 12 words, 12 | factored | 8.9, 8.1, 8.8 | 16.2, 16.1, 15.3 |

So swaps cost at most 1.9 times as much. The lanes variant is not unrolled over four vectors, and the band's three passes could be one. We left both.
The warm-up does not include the variants, so the first job with the level compiles them.
