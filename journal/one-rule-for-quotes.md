# One rule for stray quotes

## The problem

[The earlier entry](stray-quotes.md) showed that rows between a quotation mark and an inch mark have the bytes of one sound record.
It kept five rules about what a row looks like, and added a sixth about the whole file. Those took 229 lines, and evidence that was merged from piece to piece.
Two ragged rows still loaded as one record, with exit 0:

```
id,t,y
1,"Ahoy,said,1990
3,On 7",1980
```

The second of them is a perfectly readable row. Every rule that spared prose had left such a gap.

## The options

| option | a readable row can hide | sound files refused |
| --- | --- | --- |
| the six rules | yes | few |
| refuse every value of several lines | no | every address and long note |
| refuse if a later line of the row has at least the header's delimiters | no | those with such a line |

The third is the weakest rule under which no readable row hides, since a readable row has at least that many delimiters.
It counts, and reads nothing into the text. It needs no state, so pieces of a file have nothing to agree on. The second was judged on paper only.

The first line of the row is not counted. It becomes the record, so it does not hide.

A seeded test writes 3,000 files as a program without quoting would, and checks that each is refused or accounts for all its rows of full width.

## What it costs

The cost falls on narrow tables, and on a value of several lines in the first column, whose last line always has all of the row's delimiters.
Seven tests had pinned sound files that now need `--format quoted-csv`, such as `id,note` with a letter that has a comma in its second line. The refusal names the option.

A TSV whose quoted reading did not fit the header used to be split into rows without a word. It is now refused too, and needs `--format plain-tsv`. That was the last place where the reader chose a dialect.

Rows that are too narrow can still hide. They would be rejects anyway, and `EnclosedIds` keeps a dump from removing their stored records at once.
