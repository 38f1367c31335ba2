# Where a load's time goes

The target is 200,000 records a processor second, with everything counted. I expected parsing to be
the obstacle. Profiles of five nodes taking 4 million records, on an overloaded machine, said otherwise:

| processor seconds | CSV | JSON Lines | Parquet |
| --- | --- | --- | --- |
| compiling | 6.1 | 5.9 | 5.8 |
| parsing or decoding | 2.3 | 5.4 | 6.1 |
| checking values and building columns | 3.5 | 3.6 | 2.2 |
| searching for the multipart boundary | 1.6 | 2.2 | 1.1 |
| compressing, indexing and storing | 5.9 | 5.1 | 6.2 |
| TLS, Raft, garbage collection and the rest | 7.0 | 8.8 | 6.6 |
| the client, half of it compiling | 3.4 | 3.6 | 3.3 |

Two changes followed. A single file is sent as a plain body, which removes the search. And values go
from the parsers' buffers to the JDK's UTF-8 encoder, with no strings in between and no separate scan for
broken characters. The second gained less than the profile suggested. With `FormatBenchmark`, CSV went
from 729,000 to 814,000 records a processor second, and JSON Lines from 500,000 to 507,000. The first,
cold round got slower: 265,000 to 188,000, and 179,000 to 160,000. Loads of 4 million records showed no
gain above the noise.

No part is now more than about a quarter, and the fixed costs fade only in large loads. Two ideas were
not tried: sending a client's loads to one node, so that only that node compiles the reader, and building
Parquet's columns without passing through rows.
