# A backup that did not fit made all later ones fail

**Found by** an independent test of the operator's tools.

**How it showed.** The place stayed full of a dropped data set's files.

**Cause.** Files were deleted only after a success.

**Fix.** A backup that is the only one with a hold first deletes the files that neither its moment nor any manifest names. Every writer renews its hold after it has written its manifest, and withdraws the manifest if that fails.

**Test.** `FailedBackupIT`.

**Cost.** A backup fails if the cluster is gone just as the backup ends.
