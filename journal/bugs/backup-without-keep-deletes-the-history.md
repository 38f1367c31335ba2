# One `backup` without `--keep` deleted a longer history

**Found by** a reading of the defaults of release 0.6.0.

**How it showed.** A place with thirty nights would have two after one call by hand.

**Cause.** `--keep` was an option of each call, with a default of 2.

**Fix.** Each manifest records the number. Without the option a backup takes the last one, and at least 2. A place from 0.6.0 records none, and keeps as many as it has.

**Test.** `BackupIT.aCallWithoutKeepNeverShortensTheHistory`.

**Not taken.** Always keeping as many as the place has needs no record. But each backup that was killed before it pruned would then raise the number for good.
