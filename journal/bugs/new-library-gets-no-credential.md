# A new library got no credential without `--dataset`

**Found by** a tester, in [the fix that binds credentials to data sets](library-reads-strangers-data-sets.md).

**How it showed.** `credentials add --source lib1`, as the manual of 0.7.0 gives it, exited 2 unless lib1 had records. But a library gets its credential before its first load. Ten earlier scripts stopped there.
After the upgrade, a credential that only reads, as that of a Z39.50 server does, got 403.

**Cause.** The default was the data sets that have the source, and nothing else.

**Fix.** If none has the source, the default is the cluster's only data set, and the command names it. Among several, it still asks for `--dataset`.
A credential that is older than the first data set, or than 0.8.0, got its default at its first use, which was [the next bug](early-credential-takes-another-data-set.md). While the cluster is empty, it may load the first data set.

**What lost.** Finding the default at each request needs no log entry, but opens another data set once the catalogue is dropped.
Taking only a data set that a library has created is stricter, but refuses the usual case, in which the operator has loaded the catalogue.

**Test.** `CredentialDatasetsTest`.

**Cost.** One log entry for each such credential. An operator whose only data set is not meant for the library must give `--dataset`.
