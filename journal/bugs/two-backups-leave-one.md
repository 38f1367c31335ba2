# Two backups at once left one backup under `--keep 2`

**Found by** an independent test of backups, by reading.

**How it showed.** A test held the earlier writer between its manifest and its next listing. The later writer counted that manifest and deleted last night's. The earlier writer then withdrew its own.

**Cause.** A writer withdrew whenever it saw a later manifest, although the later writer might rely on it.

**Fix.** A manifest names the backups that its writer found at the start. Only those count as kept, and their writers do not withdraw.

**Test.** `BackupIT.aBackupThatALaterOneHasSeenStays`.

**Not taken.** Letting the earlier writer stay if its files are present leaves a race, as the later one may be about to delete them.

**Cost.** The manifest has the new member `earlier`.
