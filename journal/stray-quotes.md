# Stray quotes: one more rule, and then no more

## The problem

A writer that never quotes can write a title that starts with a quotation mark, and later one that
ends with an inch mark. Under RFC 4180, all rows between them are one value. Release 0.5.0 had met
this with four rounds of rules about what a row looks like ([the first](bugs/stray-quotes-join-csv-rows.md),
[a later one](bugs/one-odd-row-lets-quotes-hide-1000.md)), and still had two kinds of error:

- 1,000 rows with a space after each comma, or with spaces in their ids, loaded as one record.
- The rules split a sound TSV file of two records into three, and one of them replaced a real one.

## Why no rule can be right

The left file is from a writer that never quotes, and has three records. The right one is from
Python's `csv` module, and has one, whose value is a pasted table of contents. `→` is a tab.

```
id → title                  → year        id → title       → year
c  → "Ahoy, said the keeper → 1990        1  → "Contents   → 2
b  → Salt orchards          → 2004        7  → Tides       → 40
d  → Singles on 7"          → 1980        8  → Index"      → 1990
```

They differ only in their words. 0.5.0 split both, which is right for the left one alone.

| option | left | right | verdict |
| --- | --- | --- | --- |
| split | right | wrong in silence | 0.5.0 |
| trust the quotes | loses rows in silence | right | what DuckDB does |
| split if the closing quote follows a digit | right | right, until a pasted table ends in a page number | one more guess |
| split unless an id then comes twice | right | invents records, and can replace one of an earlier batch | one more guess |
| refuse, and name both dialects | refused | refused | chosen |

The last three were judged on paper, and only the last was built. It costs the left file's owner
one option, `--format plain-tsv`, and that file loaded without one before. A row is now split only
if its quoted reading does not fit the header, so that no sound file is ever split.

## The run rule

A file is refused if some rows need their quotes, and each of them spans three consecutive lines
with the header's number of delimiters. A writer that does quote nearly always shows it in some
other row. The rule counts delimiters and reads nothing into the text, so spaces do not mislead it.

These figures are from an earlier study of a model of the rule on generated files, not from this code:

| rule | sound files refused, of 416 | files with stray quotes joined, of 288 | most rows hidden |
| --- | --- | --- | --- |
| DuckDB 1.5.1 | 0 | 288 | all |
| 0.5.0 | 6 | 135 | 301 |
| the run rule alone | 3 | 122 | 6 |
| both | 9 | 67 | 6 |

Alone it would join 55 files that 0.5.0 refuses, so both stay. One literal `"Hi, Mom"` in a file
that is never quoted turns the run rule off.

Unlike the model, the code takes a doubled quote as proof of a writer that quotes. Otherwise a
table of an id and indented JSON, with one comma on each line, would always be refused.

The rule is about a whole file, and files are read in pieces. Making the evidence part of what two
pieces must agree on would have been shorter, but the first needed quote would then stop the
parallel reading. So `QuoteEvidence` is merged from piece to piece, and judged at the file's end.

## What it costs

Three sound files of the tests are now refused, all of two columns and one record: a note with twelve
lines of prices, an address whose lines end in commas, and a JSON list of years. Each loads once another row needs its quotes.

What is left is a contract in docs/datasets.md. Only refusing every value of several lines would close
the kind, and that would refuse ordinary addresses.
