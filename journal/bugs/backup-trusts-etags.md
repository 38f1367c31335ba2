# A later backup to a bucket did not read the files that it reused

**Found by** a reading of the manual.

**How it showed.** The command made no request for their content, so it could succeed although a restore would fail.

**Cause.** An equal size and ETag counted as proof. They show that nobody replaced the object, but not that the store can still give it.

**Fix.** `--verify` is the default. `--no-verify` lets the caller vouch for the store.

**Test.** `BackupIT.aBucketsEarlierFilesAreReadBackUnlessTheCallerTrustsThem`.

**Cost.** Each backup downloads the files that it reuses, as a backup to a folder always has.
