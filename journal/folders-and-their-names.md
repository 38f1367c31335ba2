# What a folder's names may decide

Four silent errors came from reading too much or too little into paths.

## The order of files

`page-10` was read before `page-9`, so a record that page 10 deleted came back. A folder's runs of digits
now compare as numbers. The first version put `20240102.csv` before `20240101120000.csv`, which text order had
right, so runs of eight digits or more compare digit by digit.

An archive has the same fault, as `tar` packs a folder in the order of its directory. Three options
were weighed, and only the last was built:

| option | why, or why not |
| --- | --- |
| Sort the members | A tar stream would have to be unpacked to the node's disk first, at up to 500 times its size. A zip's names would have to be held without a bound. It would also overrule an order that the packer chose. |
| Refuse any numbers out of order | That refuses most archives of Spark's parts, whose order means nothing. |
| Refuse OAI-PMH pages out of order | Chosen. Only there do the bytes say that a later file changes an earlier one. |

Only neighbouring pages whose names differ in numbers alone are compared. Pages named after their
resumption tokens have no order but the archive's. Other archives keep their packed order, as documented.

## Partitions

`exports/year=2024/books.csv` filled the file's own empty `year` cells, which made false pairs. A
folder now supplies only columns that the file lacks. JSON has no header, so a stream cannot know that
at its first record. Filling each record that lacks the key would bring the error back, since many writers
leave out nulls. So the folder's value is given until the file names the field, and the file is refused if
that happens after a record took the value. Pieces need no new state for this: a piece that is not the
first knows the names so far, and that records came before it.

`v=2004.0/` missed the number 2004, and the name cannot say whether it was text. The field gets both
spellings. `1.10` gets no second spelling, since it is as likely a version as a decimal.

## Sources

A plain file lost any suffix of letters, so `export.north` and `export.south` were one source. It now loses only known extensions.

Under `--source-pattern`, an unfinished folder was set apart by asking whether the pattern found a name
in it but not in its parent, which failed for patterns such as `([^/]+)/[^/]*$`. Failing just the sources of
the folder's present files would be unsafe: another source's file may be the one still being written, and `--replace` would
then remove its records. So a folder is set apart only if its own path names a source, and all its files belong to that source.
