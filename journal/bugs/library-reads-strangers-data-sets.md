# A library read and changed data sets in which it had no part

**Found by** a reading of the promises, and shown by a tester.

**How it showed.** With the credential of a catalogue's library, `merged staff` gave another data set's salaries, and `load staff` added a row.

**Cause.** Rights went by route alone.

**What failed.** We first made a read need a batch of the credential's source in the data set, and took that back.
It refused a new library that searches before its first load. And it protected nothing, as a library could load an empty file into any data set.

**Fix.** A credential names its data sets. `SourceCaller.admit` checks the data set of every path and of every export, so `serve` and `sync` are covered too.
Without `--dataset`, `credentials add` takes those that have the source, or else [the cluster's only one](new-library-gets-no-credential.md). An older credential gets the same at its first use.

**Test.** `RightsTest.aLibraryIsAdmittedToNoRouteOfAnotherDataSet`, and `SourceCredentialsIT.aLibraryUsesOnlyTheDataSetsOfItsCredential`.

**Cost.** Among several data sets, an older credential of a source without records must be made anew. A request for an export takes one more query.
