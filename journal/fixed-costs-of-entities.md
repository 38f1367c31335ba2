# What entities and layers cost, fixed and growing

All figures are processor seconds of five two-thread nodes on four cores of a busy machine. Equal runs differed by up to a quarter. None is from the quiet VM.

## The problem

Entities after 0.1% changed cost 37 to 48% of the first night's, and those of 129,000 real records 4.8 s. Each `entities` also scanned a million rows for the largest entities, which was only a sample of a larger set.
I expected the passes over all ids to be the cause. The profile gave them under half.

| a later night, before the changes | five fields, 4.5 million | MARC, 900,000 | grows with |
| --- | --- | --- | --- |
| The export | 1.6 | 0.2 | records |
| `scan`: all ids of the snapshot and the result | 1.3 | 0.4 | records |
| Two passes over the earlier entities | 0.8 | 0.2 | records |
| `records`: decompressing segments for a few rows | | 0.8 | records |
| The largest entities | 0.2 | 0.1 | nothing, past a million |
| The compilers | 1.4 | 1.8 | nothing |
| The log, with its heartbeats | 1.2 | 1.3 | tasks and time |
| Calls, collections, idle work, and what no sample caught | 4.2 | 3.6 | mostly tasks and time |
| All | 10.7 | 8.4 | |

The limit is the export, since every row must be decompressed, encrypted and sent: an estimated 100 ns a record. The growing work was 800 ns a record with five fields and 1,800 with MARC, or about a quarter and a fifth of a full run's tasks and export.

## The changes

| change | commit | its own gain, by the profile |
| --- | --- | --- |
| CSV cells that need no quotes are copied as bytes. A test compares the output with FastCSV's, which takes only strings. | 3be37e49 | The export fell from 1.55 to 0.74 s. |
| The latest parsed job file is remembered | d42369f3 | Parsing took 0.2 s of a run under the MARC preset. |
| Ids come out of their planes eight by eight | 6ff98e94 | 0.32 to 0.22 s in `scan` |
| Dirty records get few homes, and `scan` and `records` get larger tasks | 4487fb93 | Not timed alone. It is the rest of MARC's gain. |

Three nights in turn on the same stored jobs, after a restart:

| | before | after |
| --- | --- | --- |
| Five fields, 4.5 million | 15.0, 11.6, 10.7 | 15.2, 10.8, 9.2 |
| MARC, 900,000 | 10.2, 8.7, 8.4 | 6.2, 5.2, 6.6 |
| The real records, in full | 4.0 | 4.6 |

Measured as `next-night.py` does, two nights cost 35 and 31% of the first at 9 million records with five fields (10.9 and 9.7 of 31.5 s). With 900,000 MARC records they cost 42 and 40% (4.9 and 4.5 of 11.5 s).

The real records gained nothing. Their tasks take 0.5 s, and the rest is compiling, the log and calls. Only a run of far fewer stages could halve that, and none was built.

The one-title giant's entities had risen from 10.5 to 16.5 s, and the suspect was the list of tiles' matches. That list took 0.004 of 17.5 s. The compilers took 7.0 s and all tasks 6.0, as in [the run before that list existed](jobs-keep-their-matches.md). I did not find why one benchmark gave 10.5.

## The largest entities

An entity's rows lie in all parts, so an exact size needs an exchange. Only the last design was built.

| design | why not, or why |
| --- | --- |
| Each home reports its own largest | It is not exact. With 1,000 homes, an entity of 500 has one row here and there. |
| A task reads one page of every part | Every reader would call every node, which the exchange's two hops avoid. |
| Rows that are not their entity's first go to counters | Chosen. Lone records send nothing, and a giant sends runs. |

Counting takes 1.1 s of a full run's 13.2 s of tasks with five fields, and 0.16 of 8.7 with MARC. So the first night got dearer, which flatters the shares above a little.

A run from changes counts only dirty entities. The stored list is an exact start of the ranking, so its clean entries stay, and a dirty entity enters if it ranks no lower than the old last entry.
The list can shrink that way. It starts at 200, and all rows are counted again when it falls below 100.

A part now also has an index of three or four bytes for each record that is not its entity's first. A look-up reads about three pages and the patch, where it read the whole part.
That index does not help `dirty-components`, since the touched records lie in nearly every page.

## Reading 30 layers

I blamed the many small files, and sent their scans several to a call, with only the ids that their pairs name. Look-ups gained little.
A count of the manifest showed why. Each layer names all earlier rank lists of a split block again: 20 layers had 6,234 entries for 1,037 lists in 32 files, and a look-up made a call for each entry of its blocks.

The table has the last three of four reads, with layers and then of a full result. Both gave the same rows.

| | before | scans share calls | and rank lists do, and a call fetches the mask once (cfc65c84, d0fdbb9a) |
| --- | --- | --- | --- |
| Five fields, 1.8 million: matches | 5.9–7.2; 3.7–4.5 | 5.5–8.0; 3.5–5.0 | 6.1–7.0; 4.0–4.7 |
| The pairs of 20 records | 4.7–5.3; 1.2–1.4 | 4.3–4.9; 1.3–1.6 | 3.0–3.9; 1.6–2.0 |
| MARC, 270,000: matches | 2.3–3.2; 0.7–1.2 | 2.1–3.0; 1.0–1.2 | 2.0–2.5; 0.9–1.5 |
| The pairs of 20 records | 4.5–5.7; 1.5–2.2 | 4.2–4.6; 1.5–2.6 | 2.4–2.8; 2.2–2.7 |

The medians' ratios went from 1.9, 3.9, 2.6 and 2.7 to 1.6, 1.7, 2.1 and 1.2. The aim was 1.5. Some full reads were dearer afterwards too, and I cannot tell that from the machine's noise.

What is left has one cause. A layer lists all ids of each block that it touches, so a layer of 0.1% takes 4% of the result's bytes, and 30 layers double them.
The same cause keeps seven jobs near three full ones. At the fold, the last layered job and the new full one stored 2.6 times the first job's bytes with five fields, and 2.4 times with MARC. The five nights after it were not run.
A layer could name its members by their ranks in an older file instead. Then a result file would no longer stand alone, so that was not built.
