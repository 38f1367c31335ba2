# A result of over 500,000 files failed at its commit

**Found by** a reading of the documents of release 0.4.0. It was seen once with 10,000 pretend workers.

**Cause.** The commit named every kept file, and a command has at most 16 MiB.

**Fix.** The log already has each task's files. So the commit names the stages whose files are all kept, and lists only the rest.

**Test.** `RunTableTest.aCommitDoesNotGrowWithTheFilesOfItsStages`. No result of that size was made on real nodes.

**Cost.** `CommitRun` has a new field in format 5.

**Left.** The voters' memory and the manifest's 128 MiB still bound a result. Batches have [their own entry](batch-of-many-files-fails-at-confirmation.md).
