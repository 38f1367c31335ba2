# Segments use zstd

Every job decodes the columns that it reads, while a load compresses them once. That made lz4 look
like the better codec.

Measured on one core, on the generator's records (145 bytes each before compression, all fields, one
frame for each column of 32,768 rows), on a machine that was about half busy:

| codec | bytes a record | compress | decompress |
| --- | --- | --- | --- |
| zstd level 1 | 64 | 570 to 600 ns | 230 to 280 ns |
| lz4, fast | 102 | 440 to 470 ns | 90 to 100 ns |

lz4 saves about 150 ns a record in a job, which is 0.14 s for one node's share of the night. It
costs 38 more bytes in each of three copies. A one-core node moves about 100 MB/s, so each copy that
crosses the network costs some 380 ns more at either end, and so does every segment that a job reads
from another node. zstd stays, and the build needs no second codec.

The id index adds 20 bytes a record that do not compress, a quarter of a stored batch. A 64-bit hash
would save 8 of them, but among 900 million ids two would collide about one night in 45, and one
record would silently replace another.
