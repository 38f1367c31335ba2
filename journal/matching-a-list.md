# Matching a list that was never meant to be loaded

## The problem

`match` read its files as a load would. An order list is no load: its ids repeat or are absent, its headings are someone's own, and it has four columns where a MARC record has forty fields.
Records that shared an id were skipped, a column `e-mail` gave a false match, and exact rows found no MARC record. All of that ended with exit 0.

## A table against MARC

The preset gives points for `names` and `type`, which only the MARC reader derives. `BriefRecords` derives them for a table.
The rows are 500 of 33,471 published real records. The counts are rows that found their own record, and in brackets pairs with other entities.

| columns | 0.7.0 | with `names` and `title_main` | also with every `type` (chosen) |
| --- | --- | --- | --- |
| title, author, year, ISBN | 248 (0) | 499 (9) | 500 (155) |
| title, year, ISBN | 0 | 0 | 499 (9) |
| title, author, year | not run on these rows | 248 (0) | 497 (148) |

An empty column `type` gives the middle design, so it needs no commit of its own.

The 155 looked like false matches at first, as 107 had "another title". Without punctuation, only two titles differed, and both name the same work (model-labelled). Of eight pairs that were read, seven are the book's online or microfiche form, and one a second record in print.
A row names no carrier, so those pairs are right to show. The row's own entity came first in 498 of 500.
Building a brief MARC record from each row was not tried. It would guess "print" and "text", and the carrier is a veto.

A row without a year still finds only half of the records, 248 of 500, because the preset needs the year. Giving such pairs despite their score would break `--min-score`. So a warning names the unmatched rows that share a standard number with a record.

## What is a slip

| rule | verdict |
| --- | --- |
| Refuse any file that lacks a field. | No list has the preset's forty fields. |
| Refuse if it lacks one and has an unknown column. | Most lists have a price or a note. |
| Refuse if the unknown column's name is like the field's. | Chosen. One slip in four letters counts. With one in three, as for job files, `editor` would pass for `edition`. |
| Refuse if lacking columns leave no record a key, or the points for the threshold. | Chosen, beside an unknown column or against MARC. It catches headings in another language. |

The last rule was expected to refuse a list of bare ISBNs, and did not: the preset's levels for copies and undated records lift the upper bound above the threshold. So a file is also refused if it lacks a usual column and has no match at all, although its rows share numbers with records.

## Names

A record whose id is missing or repeated is named by its place, as in `PO12#7`. A fifth column for the place would have changed every answer. Rows for unmatched records would have too, and programs count the rows as matches.
