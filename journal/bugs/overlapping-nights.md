# Of two overlapping nights, the older could write last

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** Nothing kept a second `nightly.sh` from starting while the first ran. The overwriting itself was not reproduced.

**Cause.** The script took no lock.

**Fix.** It holds a lock beside the entities file, and a second one exits 3.

**Test.** `OperationsIT`.

**Cost.** The script needs `flock`. Nights on different machines share the lock only if they share the folder.
