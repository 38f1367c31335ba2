# Keeping what cannot be read

## The problem

Tests showed five places where a reader chose in silence. An original lacked text that stood between fields. A script that MARC-8 had left open swallowed the next subfield.
One bad byte of Shift JIS turned the letters after it into other letters. A continuation lost a control field that equalled one of its first part, and its 007 gave no carrier.
And the folder `v=2.0` gave a record both `2.0` and `2`.

## Stray text

It goes into an 887, which MARC 21 keeps for information that has no MARC field. A local 9XX could collide with a library's own.
The 887s come last, because a stray sign is met while its field is still being written.

## A delimiter in an open script

Some systems turn the byte of `|` into a delimiter, and that byte is the Cyrillic Э or a third of a Chinese character. marc4j turns it back, and so can also take a true `$B` for two letters.

| option | verdict |
| --- | --- |
| always mend, as before | joins subfields |
| always split first | A used field would have one text in the original and another in its derived values, so an export would load differently. A Chinese character cut in two would be lost. |
| split first, but mend used fields, and a delimiter inside a character of three bytes | chosen |

The second was the plan, and was dropped on paper. The price of the third is that a mangled Э in a note now starts a subfield. All its bytes are still there.

## After a fault in a wide encoding

The plan was to keep the rest of the subfield as marked bytes. But the decoder also serves XML, JSON and tables, and knows no subfields. Marking a `<` or a backslash would break the file's structure.

Less is enough. In these encodings a character never starts with a byte below 0x80 unless it is ASCII, so the decoder is in step again after the first such byte.
The high bytes up to there are marked, and that byte is read as ASCII, which loses nothing even if it was the second half of a character.

## Continuations

Some exports repeat the control fields in each part, and embedded holdings have control fields of their own. Dropping every equal field lost the second kind.
Now only an opening run that equals the first part's whole run is dropped. A part that repeats only some of them, such as the 003, gives that field twice. That is untidy, and loses nothing.

The reader's version rises to 8, so that the next dump parses every record again. No field is listed as changed, although a continued record can get another `carrier`.
Listing it would refuse the preset on everything that 0.7.0 loaded, for the sake of a 007 in a continuation.

## Partitions

Storing both readings made a field a list, and let `2.0` match `2` in a column of versions. Choosing either would be a guess.
So the load is refused where they differ, until `--partitions` says which. Where they agree, as for `2004` or `2.5`, nothing is asked. `007` is text, as no writer pads a number.
The check runs when the first record needs the value, since the file may have the column itself, or pandas may have stated its type.

## Four reports that are no bugs

Latin-1 that is valid MARC-8, the text `fffe` beside the binary id FF FE, a file named `_NEW`, and eight overwritten bytes in Parquet without checksums each follow a rule that the manual states.
No reader could tell them from the input for which that rule is right. Their tests now assert the rule.
