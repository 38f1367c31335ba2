# `delete` took tables for lists of ids, and deleted nothing

**Found by** an independent test of release 0.4.0, twice.

**How it showed.** `gone.ndjson`, `gone.csv.bz2` and a CSV file with `|` gave exit 0 and "Deleted 0": each whole line was taken for an id.

**Cause.** The command had its own list of extensions, and its own reader of headers.

**Fix.** The node decides, in `DeletionFiles`, with the names, packings and delimiters that `load` knows. A file that looks like a table but cannot be read as one without options is refused.

**Test.** `CommandsIT.deleteReadsATableAsLoadDoes`.

**Cost.** A `.csv` list whose first id holds a delimiter is now refused, and must be named `.txt`. A second test showed that the new command deleted nothing on nodes of 0.4.0, so it sends no change to those.
