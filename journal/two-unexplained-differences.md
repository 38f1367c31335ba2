# Two differences that nobody had explained

Each could have been a wrong answer. Neither showed one.

## Splink found 0.08% fewer matches

A script scored the invented voters of `benchmarks/training/people.py` twice: in exact fractions, and in doubles with the order of operations of DuckDB's `jaro_winkler_similarity`.
Splink itself was not run again.

| records | matches of `dedupe` | that differ from the exact score | that doubles lose |
| --- | --- | --- | --- |
| 935,524 | 521,989 | 0 | 163 (0.031%) |
| 4,999,720, the benchmark's | 3,324,546 | 0 | 2,616 (0.079%) |

On the smaller set the script also scored all 5,961,869 pairs, and found the same number of matches as `dedupe`.

Every loss has one cause. Names such as `salrul` and `sunlul` have a similarity of exactly 4/5, which doubles give as 0.7999999999999999. Our slack of 1e-9 keeps such a tie at the level of 0.8.

## Entities differed in a component of 24,138 records

A random job had once differed from an oracle that could not apply `apart_below` to all pairs of so large a component. That job was not run again, so this is evidence and no proof.

A new oracle was written from [the manual](../docs/matching.md#entities). It sorts all matches, and before each join scores every pair across the two entities.
It was compared with three real nodes on 24 random data sets, each with a full job and three later ones. Between jobs, records were changed and deleted, and overrides made and forgotten.

The largest components had 9,447 to 39,830 records, and a job up to 11 million matches. They were chains, sparse graphs, Zipf-sized blocks and overlapping large blocks, under either rule or both.
**All 96 results were equal, row by row.**
