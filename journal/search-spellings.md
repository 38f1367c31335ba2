# One spelling for searches and the index

## The problem

`find` compared words after `fold`. Its empty answer reads as "nobody holds it", and it was empty for most ways in which people type a number, for `tromso`, and for any part of a Chinese title.

The trial published 33,471 real records, most from the GPO, and searched for 100 of them in each way. The searches were made by rule from the records. Only six records had a title for the last row.

| typed | found by 0.7.0 | found now |
| --- | --- | --- |
| the title as it is stored | 100 | 100 |
| a bare OCLC number | 94 and 96, in two samples | 100 |
| `(OCoLC)ocm` and a padded number | 0 | 100 |
| an LCCN or ISBN with hyphens, or an ISSN without | 0 | 100 |
| a word without its apostrophe or special letter | 0 | 100 |
| two characters of a Chinese, Japanese or Korean title | 0 of 6 | 6 of 6 |

## The design

`Spellings` gives a text up to four spellings, and serves both sides. A record has the words of all of them. A typed word is found if the record has all words of any one.

Only the chosen options were built. The others lost on paper.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Apostrophes and hyphens | Both sides have several spellings. | One spelling for the query. It keeps the index's probe a plain conjunction, but `O'Brien` would no longer find `O Brien`, as it did. |
| Scripts without spaces | The index has single characters and pairs, and the row is then checked for the whole run. | Pairs alone, which find `用利用` in `水利用利水利`. ICU's dictionary, which may cut a word otherwise inside a title than alone. |
| Which fields hold numbers | The field's name tells. A number is one more way to be found, so a wrong guess loses no record. | The job's normalizers. A job need not read the field, and the index of unchanged segments would depend on the job. |
| `title` and `title_original` | They share their terms in the index. | Another level of alternatives in the probe |
| An older index | A unit's name has the spelling's revision. Other units rule nothing out, and the next publication drops them. | Refusing searches until the next publication |

The stage that indexes words has the revision in its name too. Otherwise a publication that was begun before an upgrade could take over accepted tasks, and list their old words under the new revision.
On a publication of 0.7.0, this release found the record in all of 181 such searches, by reading every segment.

## What it costs

One node on four cores of a busy machine, with 129,339 real records, and three first publications in a row. The find is for two words, and reads segments that have both.

| | processor seconds of `publish` | median `find` |
| --- | --- | --- |
| 0.7.0, in two runs | 2.9, 3.0, 2.2; 2.8, 3.5, 2.3 | 11 to 13 ms |
| spelling each whole value that has a special sign (f13e0302) | 8.8, 6.3, 6.7 | 40 to 44 ms |
| spelling only the words that have one | 6.6, 5.6, 4.5 | 19 to 25 ms |

The first version assumed that few values need spelling. But `U.S.`, `D.C.` and `[1999]` are everywhere in a catalogue. Alone, spelling took 28 µs a record, and now takes 16.
The rest is strings and patterns, where `fold` works on bytes. A later publication pays only for new segments.
