# At the manual's limits

A tester ran these trials on commit d35c7b33. Each cluster had five local nodes with one thread each, `--memory 768m` unless the table says otherwise, and only Java's first compiler.
All nodes and clients shared three cores, and several trials often ran at once. So the times show that work ends, and are no benchmark. Each trial ran once.

| trial | at or below the limit | above it |
| --- | --- | --- |
| `follow --ids`: 12 million records, 10.9 million shuffled rows, one old id over 400,000 entities; leader killed after 35 s | 162 s. The four counts and every record's id were right. | No limit was met, and nothing larger was tried. |
| `--renamed`: 12 million ids permuted in a dump, under `follow`; leader killed after 20 s | Saved after 6 minutes, mostly in one thread, and published after 14. Every old id stayed with its records. | The same |
| `override --file` on `4g` nodes; leader killed after 11 s | 570,000 rows in 51 s. All entities were right. Exports as CSV, JSON Lines and Parquet loaded back without a change. | Refused at row 577,128, in 15 to 29 s. Nothing was stored. |
| The same with two UUIDs a row | | 500,000 rows are refused in 29 s, as one log entry may have 16 MiB when compressed. Nothing was stored. |
| Renaming 1.14 million records beneath those 570,000 overrides | **No leader for 136 s, and exit 3.** The cluster came back by itself with the batch saved and all entities right. | |
| Renaming 280 records beneath 39,060 overrides that link them, on `512m` nodes | **The cluster stood still for all 330 s of the trial.** It is [mended](bugs/renaming-with-linked-overrides-stops-the-cluster.md). | |
| `find`: 100 terms of 10,000 characters | **Refused from 8 KiB of URL on**, which is about 900 Chinese characters. It is [mended](bugs/find-fails-within-its-limit.md). | 101 terms: exit 2 |
| `match`: 10,000 records; 250,000 pairs; 16 MiB of fields; 128 MiB of files | 10,000 records gave the right 250,000 pairs in 8 s. 14.3 MiB of fields passed. No file near 128 MiB passed, as they had too many fields. | Each refused in 1 to 5 s. Python refused 10,001 records and too large a file too. |
| A record of 4 MiB, also from Python; 16 MiB of MARCXML; an id of 1,024 bytes; 1,000 names of 256 characters; 32 levels; 400 digits | Loaded, and read back but for the nested one and Python's | Each refused in 1 to 5 s, and no data set was left. |
| gzip at 500 times; xz's memory | 90 MiB unpacked, and a dictionary of 96 MiB, loaded. | 200 and 192 MiB were refused. The xz message begins "cut short or damaged", and then names the limit. |
| Names of 64, keys of 128, sources of 100; 100,000 rejects; `--by` and `--reason` | Accepted, and all rejects were listed. | One more was refused in about a second. |
| Job files: 250,000 characters, 250 rules, 100 levels, 31 comparisons, `levenshtein` of a million | Each gave the expected number of pairs in under 2 s. | One more was refused in under a second. |
| HTTP: 8 KiB of URL and headers; a body of 4 MiB | 7,900 bytes of headers passed. Ids of 1,024 bytes worked in `explain`, `entity`, `pairs` and `override`. | 414, 431 and 413 at once |
| `sync` of 9,000 files of changes | 39 minutes, beside the other trials and their faults, with the command killed once. All records were there, and the last file won. A call with nothing new took 1.3 s. | File 10,001 was refused with advice, and the first 10,000 stayed. |
| `sync` of 200,000 OAI-PMH pages from a loopback server | 624 s, with all 200,000 records | Not tried |
| `serve` for about 210 s on 30,000 MARC records: 15 loads, 5 reverts, 4 node kills, 3 pauses of 12 s, 2 kills of `serve` | After 356 lists, both incremental mirrors equalled the publication and a fresh harvest. All 150 SRU searches had the right counts. The longest wait was 22 s. | |

The main cluster healed after every kill and pause, and no node logged an error. After the large data set, its jobs and its publications were dropped, each node's folder fell from 2.1 GB to about 30 MB.

Not tried were the web page, S3, `publish --ids` by hand, or an `undo` of the large renamings.
Nor were the limits of SRU, the 4 GiB of `serve`, `--split` of 100,000 members, the 500 large publications, Parquet and archives, continued MARC records, training, components, libraries' shares, stored exports, kept answers, metadata, or pauses in uploads.
