# Keeping each MARC record whole

## Problem

A load kept about 50 derived fields and dropped the rest, so no MARC could come out: subjects, links and holdings were gone.
A real record has 2,000 bytes, and its derived fields take 129 once stored. So the originals are most of the disk, where the night has
about 1.1 KB for each record and copy, for everything. Jobs must not pay for them, and a look-up must read one cheaply.

## The bytes

`zstd -b` and `lz4 -b` on 7 of the 26 real files (62 MB), and on 22,419 records of the MARC night (40 MB). The machine was busy, so
trust the sizes, and the speeds only to a third.

| form | codec | page | real: MB | MB/s | night: MB |
| --- | --- | --- | --- | --- | --- |
| ISO 2709 | Zstandard 1 | none | 11.41 | 382 | |
| ISO 2709 | Zstandard 1 | 128 KiB | 12.85 | 321 | |
| no directory | Zstandard 1 | none | 8.08 | 377 | |
| no directory | Zstandard 1 | 32 KiB | 11.19 | 309 | |
| no directory | Zstandard 1 | 64 KiB | 10.02 | 386 | 8.67 |
| no directory | Zstandard 1 | 128 KiB | 9.28 | 369 | |
| **no directory** | **Zstandard 1** | **256 KiB** | **8.68** | **456** | **7.58** |
| no directory | Zstandard 1 | 260 KiB | 8.73 | 312 | |
| no directory | Zstandard 1 | 512 KiB | 8.40 | 365 | |
| no directory | Zstandard 3 | 256 KiB | 8.48 | 358 | 7.36 |
| no directory | Zstandard 6 | 256 KiB | 7.49 | 100 | |
| no directory | Zstandard -1 | 256 KiB | 10.42 | 498 | 9.37 |
| no directory | Zstandard -4 | 256 KiB | 12.17 | 569 | |
| no directory | LZ4 | 256 KiB | 13.09 | 800 | |

- Dropping the directory gains the most, 28%, as its offsets are noise to a compressor. It also lifts the limits on lengths.
- LZ4 would save about 2 µs a record, but stores half as much again, and each byte is sent twice and written three times.
- A page ends after 240 KiB, so that it usually stays under 256 KiB, above which the library picks other parameters. It unpacks in under 0.2 ms.
- A trained dictionary would allow smaller pages. It was not tried: it would have to be made from real records and kept for ever, or trained in each load.

Stored, a real record takes 276 bytes for its original and 406 with its fields. An original of the night takes about 340.

## Where they are

These three were weighed on paper, and only the last was built.

- **One more column.** A chunk ends at 6 MiB, so segments would have had a quarter of their rows, or chunks four times their memory.
- **A file of their own.** That doubles the files, the syncs and the metadata that every voter holds.
- **Pages at the end of the segment's file, which stay compressed on the heap too.** The reader compresses a page as soon as it is full.
  Selecting rows shares the pages, and compaction copies a page without dead rows as it is.

Small segments and packs used to be fetched whole. A job now fetches only the columns of a segment that has originals.

## Faults in fields that were never read

A bad byte in a note never rejected a record, because nothing looked at the note. Rejecting it now would fail nightly loads that
work. So only the used fields can reject a record, and undecodable bytes elsewhere become U+FFFD.

marc4j's forgiving reader also mends what it converts, and the derived fields depend on that. An original should not be mended, so its
subfields go through the bare converter. Only Cyrillic and East Asian fields take the forgiving reader, which restores their lost delimiters and escapes.

All 129,339 live real records came back byte for byte, but for 1,451, which is the number whose leader the writer corrects to `4500`.
Two real files in MARC-8 came back as `yaz-marcdump` converts them, but for one subfield with a broken escape, which that program drops.

## Reading them out

Which rows are live takes a flow to settle, and the snapshot must outlast a drop. Both exist for jobs. So an export is a small run that
lists the live segments, and is dropped as soon as its reader holds it. No new replicated state was needed.

The same run finds what must be known before the first byte: the sources without originals, and for Parquet the fields that have lists.
MARC is refused while a record lacks its original, because a file that silently lacks a library is worse than none.
