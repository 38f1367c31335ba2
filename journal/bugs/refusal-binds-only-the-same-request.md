# A refused key took another file, and a repeat got another refusal

**Found by** a tester.

**How it showed.** A dump was refused for shrinking, and then loaded under the same key with a higher limit. A plain repeat got a refusal with other numbers, as the source had grown.

**Cause.** A refusal was kept under the key and the fingerprint, for jobs too. The node checked a repeat against today's records, and answered before the log did. The refusal of an unreadable file was not kept at all.

**Fix.** `Refusals.store` keeps a key's first refusal, with its kind and up to 4,000 characters. Every refusal of a load or a job goes through it, and a later one that differs gives way to the first.
A reader may take a broken connection for a cut file, so `WatchedFiles` keeps that refusal from using up the key.

**Test.** `KeysTest`: `aRefusedKeyTakesNoOtherFileOrLimitAndKeepsItsFirstReason`, `anUnreadableFileUsesUpItsKeyAndABrokenConnectionDoesNot` and `aRefusedKeyStartsNoOtherJobFile`.

**Cost.** A mended file needs a new key. An unreadable file takes one more log entry. Refusals that earlier releases stored still bind only their own files.
