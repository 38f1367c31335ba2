# A broken dump must not end a library's holding

## Problem

`--replace` removes every record that the dump lacks. A failed export leaves an empty file, and a failed
transfer leaves half of one. With `--rejects`, which a nightly load needs, the half counted as whole but for one
unreadable record. The load exited 0.

## Options

| rule | verdict |
| --- | --- |
| Refuse a dump that is much smaller than the holding | It needs a threshold and a way around it, and a library may really shrink. Not built. |
| Refuse one whose last record is unreadable | A table with a bad last row could never be loaded. |
| Refuse one that is empty, or whose last record is unreadable and lacks its terminator or line end | Chosen. |

A cut exactly between two records still looks whole, as does one inside a table's last column. For a file of
1,700-byte MARC records that is one cut in 1,700. Gzip, XML and Parquet mark their ends, so any cut shows there.
