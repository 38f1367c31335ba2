# Three readings of a numbered part

## The problem

The profile of a MARC job had long been flat: no method had 3%. So I counted each compared field's bytes instead.
`numbered_part` had 473 of a real record's 1,658 bytes, and 943 of the night's 1,961. One record in twenty, and one in ten of the night, had 64 values or more there.

They are map sheets such as "31087-C7-TF-024. Carlton quadrangle, Alabama". A number without a caption may count a volume, an issue or a series, and `part_names` listed every combination for three numbers.
Those 27 came in two forms and with two sets of ends, which made 108 values of about 85 bytes. Each was built, shortened, coded, decoded, split into words, packed and indexed, so their cost showed under ten different methods.

## The design

Two statements agree if a reading's words are all in a reading of the other. Equal words need a label for each kind, and so the product. Containment does not:

- The *wide* reading has a word for each kind that each number may count, and all places where the name may end.
- A *narrow* reading has a word only for each number that is not free, and the name's length. A number with two possible kinds gives two such readings, which is rare.
- One joined reading remains for a name that stands on the other side of the numbers. It is narrow on one side and wide on the other.

A narrow reading lies in the other's wide one exactly if the statements agreed before. Every other containment implies that one.

## Equal answers

The old and the new code read all 28,624 distinct statements of the real set and of 158,703 records of the night, and 12,000 made of random captions and names.

| normalizer | values before; after | MB before; after | pairs that agree, either way |
| --- | --- | --- | --- |
| `part_names` | 2,580,692; 114,551 | 219; 8 | 656,783 |
| `part_kinds` | 1,361,638; 113,986 | 146; 11 | 673,170 |

The sets of pairs had equal hashes. `PartStatementTest` keeps the rule. The values differ, so both normalizers have a new revision, and a level other than `token_overlap: 1` would give other answers.

## What it gains

In one warm process on a busy machine, a job on those records of the night took 8.9 to 9.6 processor seconds, against 11.0 to 12.2 before this change and the [cheaper tables](cost-of-the-first-night.md).
The tables explain about a fifth of that. On the real set the gain is within the noise.

Earlier work had made these lists cheaper to move and to search: `PackedLists`, the suffixes of `References` and the filters of `WordSets`. Nobody had asked why they were long. Whether those still pay was not measured.
