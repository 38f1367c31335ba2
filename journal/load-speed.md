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

No part was then more than about a quarter, and the fixed costs fade only in large loads.

## The second round

With 20 million records, parsing was 40 of 123 node seconds for JSON Lines, 24 of 95 for CSV and 47 of
124 for Parquet. Three changes followed:

- **A scanner for plain JSON lines.** Jackson needed a new parser, a set of seen names and two table
  look-ups a member for every line, so that a bad line cannot spoil the next. `PlainJson` reads flat
  lines without escapes, expects each name to follow the one it followed last time, and hands every other line
  to Jackson, which alone refuses and explains. It is a second reader of one syntax, so a test gives
  both 20,000 random and damaged lines. One Jackson parser for many lines was not built: by the
  profile it would have saved 7 of the 40 seconds.
- **Values go straight into their columns**, and a rejected record is taken back. They were copied twice.
- **ASCII skips the encoder**, whose cost for each call exceeded the work on a short value.

| `FormatBenchmark`, thousand records a processor second, one run on a busy machine | before (e7c5dc7) | after (250a742) |
| --- | --- | --- |
| CSV | 1,493 | 1,818 |
| JSON Lines | 521 | 980 |
| Parquet | 458 | 527 |

That table mixes the three changes, and a second reader of JSON must earn its place alone. So commit 61a64a4 ran
against itself with every line given to Jackson, on a VM that ran only benchmarks:

| JSON Lines | Jackson alone | with `PlainJson` |
| --- | --- | --- |
| `FormatBenchmark`, thousand records a processor second, two alternating runs | 862, 775 | 1,695, 1,471 |
| Whole loads of 20 million records, the same unit | 220, 222, 225 | 323, 315, 291 |
| The same loads, wall-clock seconds | 35.1, 38.1, 38.5 | 19.4, 19.8, 21.9 |

Jackson alone would just meet the target. But the user would wait nearly twice as long, and the class stays.

Later loads are in [the benchmarks](../docs/benchmarks.md#loading). On a quiet machine the old
code already met the target for CSV: the first figures had blamed the code for its neighbours.

Parquet stays slowest. Of about 34 seconds for 20 million records, Snappy takes 8 and the library's
dictionaries and pages 6. Building columns without passing through rows might save 8 more, but only for row
groups that fit in memory, and with a second copy of the rules for values. The target is met without it.
The public readers remain too hungry, as [the memory of loads](memory-of-loads.md) shows.

## Many small sources

A machine with a hundred small sources started a hundred clients, each costing more than its records.
One batch with several sources would have changed the stored batch, `--replace` and the ranges of ids
that let jobs skip settling. So the client loads one batch a source, three at a time. The price is that
the command as a whole is not all or nothing. It never exits 2 once something is saved, as 2 promises that nothing changed.

Later came [bundles of small sources, and large files in pieces](loading-in-pieces.md).
