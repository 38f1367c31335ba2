# Parsing MARC on bytes

## Problem

Parsing was half of a MARC load. Each used field became a string, a marc4j field and a list of subfields, and each value was encoded again:
20 KB of allocation for a record of 2 KB. Now [the original](originals.md) had to be kept as well.

## Design

All four readers append fields to one array, which is already the stored original, and note the places of the used fields' subfields.
Binary MARC is copied field by field. One pass, eight bytes at a time, then shows that nothing needs decoding; otherwise the record is decoded field by field.
A field of ASCII without `&` goes from those bytes into its column. Other fields become strings, for references and NFC, as do the codes and the few words that tell the carrier.

The fingerprint hashes UTF-16, and must equal that of stored records. So ASCII is widened four bytes at a time before it is hashed.

## Equal results

The old and the new reader were run on the real set, on the other public MARC samples, and on 860 files of randomly damaged records in all four forms.
All but the real set were read under five choices of `--encoding` and `--id`. The 380,215 rows, 81,137 rejects and 410 refused files were equal.

That took keeping two accidents: an empty subfield counts in XML and JSON only, and a binary field without subfields has no indicators.
Two limits are new, as all fields are now held: 4 MiB for all fields of an indented JSON record, and 16 MiB for a record with its continuations.

## Cost

The machine was so busy that repeats differ by a third. Only the allocation is exact.

| one thread, real records to segments | µs a record, three rounds | bytes allocated | bytes stored |
| --- | --- | --- | --- |
| marc4j's objects, no originals | 11.7, 14.4, 15.5 | 20,400 | 129 |
| Bytes, with originals | 14.9, 16.2, 12.3 | 11,000 | 406 |
| The same on half of the files | 11.8, 12.1, 16.1 | 10,900 | 411 |
| And one pass for the carrier's phrases, no pattern for coded years, a kept buffer for frames | 12.6, 12.1, 10.5 | 7,700 | 411 |

The last row's changes were not measured apart, and their gain in time is within the noise. Before them, compression took 31% of the
profile (originals 21%), deriving the fields 39% (the carrier 13%), copying and checking 14%, and the directory 5%.

Five nodes with three copies, both releases at once on the same four cores, beside a build. One run each, in the nodes' µs a record:

| load, in this order | 0.5.0 | now, with originals |
| --- | --- | --- |
| 776,076 real records, new nodes | 114 | 134 |
| The same again | 71 | 62 |
| 468,000 of the MARC night | 61 | 60 |
| The same again | 49 | 47 |
| 4,000 sources of 32 real records | 213 | 366 |

An earlier pair of runs, the new one under a profiler, gave 45 and 45 for the second row, and 60 and 58 for the third.

**So the new parser about pays for the originals, and no more.** The aims of two thirds of 0.5.0's cost, and of 15 µs on the night, are not met.
The guess that parsing would fall to the 1.6 µs of a bare scan was wrong: cleaning, hashing and staging some 30 values cost more than finding them.

On the cluster, reading and compressing were under half of the Java samples. The rest was sockets and TLS, synced copies (10%) and the upload's SHA-256 (4%).
The compilers took another 50 processor seconds over the nodes' life. Why small sources became dearer was not found, and needs a quiet machine.
