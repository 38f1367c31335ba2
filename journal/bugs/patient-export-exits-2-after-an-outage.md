# `records` and `merged` exited 2 after an outage

**Found by** an independent test of clients under faults.

**How it showed.** After 85 s without a link, both said "there is no job", despite `--patience 600`.

**Cause.** Only its reader's hold keeps a stored export, and a silent reader's hold lapses after about a minute.

**Fix.** The client asks whether its hold has lapsed. It then begins a file or a folder again, up to twice. Output to a stream ends with exit 3.

**Test.** `LapsedExportTest`.

**Cost.** The export is computed again, from what is then the latest state.

**What else was considered.** A hold as long as the client's patience would let any reader that vanishes keep the disks full.
