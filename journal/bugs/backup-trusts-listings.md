# A backup deleted its own files, or could not be found, and exited 0

**Found by** an independent test of backups.

**How it showed.** With a store that listed new objects 3 s late, a repeated backup deleted the files that it had reused. With `//` in the URL, SeaweedFS stored the keys under one slash, and `restore` found nothing.

**Cause.** Pruning spared only the files of the manifests in a fresh listing, and nothing checked that the listing had the new manifest.

**Fix.** The writer waits up to 30 s for listings that show its files and its manifest, and else exits 3. `BackupPruner` deletes no file while a kept manifest is unreadable, and asks by key for each number that the listing lacks. A folder of parts waits for its mark in the same way.

**Test.** `BackupIT.aBackupThatListingsDoNotShowFails` and `noFileGoesWhileAKeptManifestIsUnlistedOrUnreadable`; `BucketWritesTest.aFolderThatListingsDoNotShowIsNotTakenForEmpty`.

**Not taken.** Refusing `//` would be quicker, but Amazon keeps such keys, and backups there work.

**Cost.** One more listing of the files. A damaged manifest keeps unneeded files until it is older than the kept backups.
