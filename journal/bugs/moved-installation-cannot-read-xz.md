# After its folder was moved, `dedupe` could not read xz

**Found by** a developer who measured the MARC preset with a copied checkout.

**How it showed.** `dedupe` ended with "sealing violation: package org.tukaani.xz" on every xz file.

**Cause.** The launcher's class cache names each jar by the path that it had when the cache was made. Since xz announces its memory, the cache holds a class of that sealed jar, and the rest then came from another path. The first guess was that every cache failed; one in its own folder did not.

**Fix.** The cache's name holds a checksum of the folder's path, so each place makes its own.

**Test.** `ArchiveIT.readsXzAfterItsFolderHasMoved`.

**Cost.** Each command runs `cksum` once. The old place's cache stays in the folder.
