# Every local user could read the checkpoint

An independent test of security found it with mode 644, and record ids in it, in a data folder that the operator had made.

**Cause.** Only the folders inside were made private, and the checkpoint lies beside them.

**Fix.** `SyncedFiles` creates every file for its owner alone, and a node tightens an older checkpoint when it starts. The data folder itself
is left as it is: it may be a mount point that others use.

**Test.** `DataFolderTest.theFilesBesideThePartsArePrivateToo`.
