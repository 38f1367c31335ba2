# The idle cores of `dedupe`

## Problem

`dedupe` left half of its cores idle. On five million rows of people, the aim was 0.55 of 0.5.0's wall time. **That aim is missed:** the ratio of the medians is 0.74. Splink was not run again.

The input was five CSV files of a million invented people each, with four fields, three blocking rules, 176 million pairs and 3.8 million matches. The second input was 129,346 real MARC records in 26 files.
A script counted runnable threads by name every 40 ms. All runs had eight cores of a 32-core VM whose load ran from 33 to 97, and other work used those cores too. **No quiet machine was measured,** and equal runs differed by up to a half.

I expected barriers and uneven last tasks in `LocalRunner`. That guess was wrong: the job's long stages mostly had six to eight runnable tasks. The idle time lay around the job. These are the stretches of one run of 21.6 s.

| stretch | seconds | threads at work |
| --- | --- | --- |
| Starting, and loading the files in turn | 4 | 1 to 6 |
| The job | 10.5 | 3 to 8, and up to three compilers |
| Writing the pairs | 1.5 | 2 |
| Finding the entities | 3.5 | 7 |
| Writing the entities | 0.8 | 1 |
| Ending a process of 5.8 GB | 1.2 | 1 |

## What each change gains

These are single runs, or stretches of single timelines.

| change | gain by itself |
| --- | --- |
| Files are read side by side (1771cd0d) | The job starts after 2.5 to 4 s instead of 4. The real records' load has eight or more threads at work. |
| The pairs are written while the entities are found (89675b77) | The stretch of 1.5 s is gone. |
| A node's small compiled units (512bf23f) | 84 to 66 processor seconds for the people, and 49 to 41 for the real records. Wall time did not fall, and later runs suggest that part of the gain was noise. |
| Rows are formatted on all threads (94ff6425) | At first none for merged records: all threads fought over Jackson's pool of buffers, from which each list took one. |
| One generator for a table's lists (9e53e5ab) | Not timed apart. With `--merged csv`, all changes together give 19.9 s instead of 26.2. |
| The young generation grows by a tenth, and does not double (572c709c) | 2.3 to 2.7 GB instead of 6.0. With huge pages on both sides, the kernel's time was 2.4 and 9.3 s instead of 11.4 and 18.7. |

Loads keep their order. A load that must know the earlier records' titles waits for the earlier loads, and the first bad input in order is the one that fails.
A heap has one input or page in flight for each GiB, so a heap under 2 GiB reads and writes in turn, as before.

## What was not kept

| option | result |
| --- | --- |
| Huge pages (ec101cb5) | 21.6 to 17.2 s at first. But with a heap of 10 GB, clearing pages took 24 processor seconds. With slow growth they gain nothing: 13.7 and 12.1 s, against 13.4 and 12.7 without. |
| A young generation of 1 GB | 17.2 to 14.8 s, but the launcher does not know the heap's size, and a fixed size would not fit small ones. |
| Eight compilers, no branch profiles, or other delays before profiling | The real records took 7.4 to 12.0 s, in no order that a second round repeated. |

## Together

Three rounds in turn, in seconds, with processor seconds in brackets. A build shared the cores during the first. No run wrote merged records. The last round's sorted matches and entities equal 0.5.0's.

| | 0.5.0 | before | after |
| --- | --- | --- | --- |
| People | 19.6 (83), 15.3 (79), 16.6 (87) | 22.5 (89), 15.5 (83), 17.0 (83) | 12.3 (67), 11.8 (75), 13.7 (75) |
| Real records, with the preset of 0.5.0 | 40.2 (228), 30.2 (192), 31.9 (198) | 12.3 (57), 10.8 (53), 10.9 (48) | 9.1 (42), 8.2 (44), 9.6 (48) |

## The limit that was met

Seventy processor seconds on eight cores take 8.8 s, so the aim of 9.1 needs less work, not fewer idle threads. Of 47 s in tasks, light blocks took 14, entities about 15, keys 7 and counting 6.
The compilers took about a fifth of all samples. On the real records they are busy from start to end, and three threads were about as fast as eight.

The stage that stores key hashes for a later night took 0.12 s, so it stays. Hashing the keys and keeping the originals were not timed apart.
A node already fixes its young generation, so the cure for the heap does not carry over to nodes. No node was measured.
