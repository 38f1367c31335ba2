# A backup exited 0, and was then deleted

**Found by** a tester, who killed the cluster while two backups overlapped.

**How it showed.** The earlier command reported the later one's backup as its success. The later one could not renew its hold, and deleted that backup. A restore lacked 20 confirmed loads.

**Cause.** A manifest was written first, and withdrawn if the hold could not be renewed afterwards. Meanwhile other writers reported it, or counted it and deleted an older one.

**Fix.** A writer [claims its files](../final-backups.md), renews its hold, and only then writes its manifest. So the latest manifest is final. An earlier one is counted only if all later ones knew of it, as its writer then leaves it.

**Test.** `KeptBackupsIT`: `noManifestAppearsIfTheClusterDiesAfterTheLastFile`, `aClaimKeepsItsFilesUntilALaterBackupIsComplete` and `oneThatItsWriterIsAboutToWithdrawIsNotCounted`.

**Cost.** One more object is written and deleted, and the manifests are listed three more times. After overlapping backups, a place may keep one too many for a while.
