# Does `PlainTable` earn its place?

**Problem.** `PlainTable` is a second CSV parser of over 200 lines, and each rule about quotes must
be written for it too. [Its first measurement](reading-bytes.md) was of the reader alone, and one of two
pairs of runs was within the noise. If whole loads gained nothing, it was to be deleted.

**Method.** One new node with three threads loaded 4 million records of eight columns twice (432 MB
of CSV, with quotes in every row). The other build differed in one condition in `TableReader`, which
sent every row to FastCSV. The builds ran in turn, three times each, on three cores of a busy machine.

| node's processor seconds | first load | second load | mean | mean wall time |
| --- | --- | --- | --- | --- |
| with `PlainTable` | 7.6, 7.1, 6.6 | 7.7, 6.1, 6.5 | 6.9 | 3.4 s |
| FastCSV alone | 8.5, 9.7, 8.3 | 7.8, 7.7, 7.8 | 8.3 | 3.9 s |

The client took about 1.7 s with both.

**Decision.** It stays. It saves a sixth of the node's time, and no run without it beat the slowest
run with it. The earlier figures had suggested less, about 0.1 to 0.25 µs a record where this
gives 0.34. With five nodes and three copies its share of a load is smaller; that was not measured.
