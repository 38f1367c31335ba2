# Large records: keys first, and a faster code

This follows [keys-first](keys-first.md), [entry-code](entry-code.md) and [fewer-bytes-a-record](fewer-bytes-a-record.md), which were all tuned on five short fields.

## Problem

Under the MARC preset a record has 58 compared fields and five keys, and it was written once for each key. On 129,339 real records that moved
3,301 bytes a record, and the counted blocks were stored once more. Flight recordings charged 20 µs a record to coding, counting and decoding, which
was more than normalizing. Yet a record owns a pair in only 1.36 of its unsplit blocks.

All times here come from one thread of a very busy machine, where equal runs differ by a third. Normalizing ran in the same recordings, and serves as the yardstick.

## The limit

A record has 1,100 to 1,500 bytes of compared text in 41 values. It must be read once and written into columns about 1.4 times, and five keys must be grouped.
At 0.3 ns a byte, 3 ns a value and 40 ns a key, that is 1.5 to 2 µs. The bytes could fall to 450 a record only if no derived field travelled.

## Which records travel

| design | verdict |
| --- | --- |
| Every entry has the fields | It stays for small records. |
| Keys first, then a second pass over the input | Not built. The report counts each compared field's missing values over all records, so all must be normalized anyway. The second pass would decompress again (0.8 µs) and derive the keys' fields again, where keeping a record costs 0.6 µs. It would save the kept copy's 600 bytes of disk. |
| Loaded fields travel, and the block normalizes them | Not built. It would normalize 1.4 more times, at 13 µs each, to save a code that costs 7. |
| **Keys first, and the part keeps the coded record** | Built (77cb5620). The count asks for members by number, and a part needs two bits for each of its keys to answer. |

The probes of wide records could not serve as they are. They lack earlier keys, so the count cannot tell who owns a pair. Entries with a stub for a body can, and
both kinds now share the stages `late-entries` and `late-count`.

A member of a block of up to 64 that owns no pair there is not requested. A record then travels 1.36 times. In a larger set of the same kind, it is in 1.7 blocks that own a pair.

We hoped for one path. Forced onto 450,000 records of the generated night, keys first and the new code moved 210 bytes a record instead of 136, in the same time.
So the sample decides, from the mean body and the mean number of keys.

## The code

The old code cost about 2 ns a byte each way. Its tables take over a megabyte, and it visited 58 columns for each row. Derived fields also repeat each other:
`same_title` begins with `spelling`, and `wordy_title` is `title_words`.

The new code (1d2fec4e) turns columns into rows a column at a time, leaves out prefixes shared with a field that the sample chooses, and writes two bytes a step in one Huffman
code. A body is cut into four quarters, which are decoded side by side without a branch. Best of twelve rounds, on real records with 1,476 bytes of text:

| code | bytes | ns to write | ns to read |
| --- | --- | --- | --- |
| The prefix code | 613 | 2,706 | 2,833 |
| Pairs, without shared prefixes | 887 | 1,668 | 1,904 |
| **Pairs, with shared prefixes** | 680 | 1,440 | 1,517 |
| The same, eight bytes a step with a branch for escapes (fef0f8ce, reverted) | 684 | 1,542 | 1,766 |
| No entropy code (the texts alone) | 1,091 | 644 | |

On the MARC night the first and third rows have 700 and 797 bytes. Small records keep the prefix code, as bytes count most for them.
Dropping the entropy code would save 0.8 µs in writing and probably as much in reading, and add 60% to the network and the disk. On real machines a byte has cost 20 ns, so we kept it.
Where the network is that dear, the old code's tenth fewer bytes would cancel half of the new one's gain.

The coverage check now hashes a large record's id, and not its whole body. The whole bodies' hashes took about 1 µs. The id's also lets a stub stand for its record.

## No second count for small blocks

At first every requested record went through `late-count`, which stored its block again. That was a third of all scratch space.

- Releasing the keys stage sooner is no way out. The scheduler keeps a stage while its readers' output is needed, so that one death does not repeat the whole first pass.
- Instead a light task groups the late entries itself (4293f4e8). The first count knows every block's pairs, so the leader gives those tasks as many size classes as leave the plan even.
- We first started those tasks before the plan was final. `MatchFlowTest` then found pairs scored twice in jobs with a second round (8479fbca).

## What each change gains

The real records in one process. "Own" is all work of the keys, gather, count, late and light tasks outside the normalizers, the scorers and the segments.

| | bytes moved a record | own, µs | own over normalizing |
| --- | --- | --- | --- |
| Before | 3,301 | 20.1 | 1.52 |
| The new code alone | 3,575 | 14.6 | 1.05 |
| With keys first | 1,347 | 16.9 | 1.00 |
| The same on five nodes with TLS | 1,347 | 11.4 | 0.96 |

So in one process, with everything in memory, the code gains the time and keys first gains only bytes. Keys first alone, beside the slower normalizers of that hour, took own work from 23.6 to 22.3 µs, which is within the noise.

From the bytes moved we estimate that a record takes 2,000 bytes of scratch space, where it took 4,300. Of those, 600 are the kept record and 235 its five stubs. The MARC night at scale 0.0002 also comes to
2,000, which would be 1.8 TB at full size. A fifth of that is giants' members, whose share falls as the night grows.

At scale 0.0005 on five nodes of 512 MB, which spill, the disks peaked at 1,284 MB with the data set and the result. In proportion that is 2.6 TB for the night.

## What is left

Own work is still five times its limit on this machine, and perhaps three times on a quiet one. The pair code is 30% of it, turning rows and columns 20%, and gathering the fat map sheets 15%.
Only fewer derived bytes would change much: one field of readings, `numbered_part`, is a quarter of these records' text.

Slices of 256 KiB, 1 MiB and 4 MiB in the keys stage cost the same.

Outside the tasks, a job of 27 processor seconds on five nodes spent 7.8 in the compiler and 2.8 in the collector. In another, the store's scrubber took 0.6.
The compiler's time does not grow with the input, and is spread over 750 compilations in the normalizers, the scorers and this package, with no method above 4%. The sample took 0.3, and `first-members` and parsing the job file did not show.
