# A used key answered another request with success

**Found by** three independent tests of release 0.4.0.

**How it showed.** After its job was dropped, a key accepted any job file and started nothing. A load's key accepted the same bytes under another Hive path, or with another `max_shrink`. One key undid two sources.

**Cause.** A dropped job kept only its id. The fingerprint lacked the names and boundaries of files, and the limit. An undo's key was looked up together with its source.

**Fix.** A drop keeps the job file's checksum. The fingerprint has a second half for the rest of the request (`Fingerprints`); receipts of older releases are compared by the first. `UnlessKeyUsed` refuses an undo of another source.

**Test.** `KeysTest`.

**Cost.** Format 5. The key of a job that an older release dropped is refused with any file. `rejects` is not in the fingerprint: a source of a bundle may be repeated alone with it, and it changes no saved batch.

**Left.** Receipts of 0.1.0 and 0.2.0 have no fingerprint, so they still answer any repeat.
