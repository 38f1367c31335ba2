# `st.louis.zip` and `st.paul.zip` became one source

**Found by** an independent test of the clients.

**How it showed.** Loaded by separate commands, one library's records replaced the other's, with exit 0.

**Cause.** Any letters after a last dot were taken for an extension. Names of over 90 bytes were cut, with the same effect.

**Fix.** A packed file or a folder loses only an extension that names a format, or a usual one such as `.dat`. The first version forgot `st.paul.gz`, which a second test found. A long name ends in a checksum of all of it.

**Test.** `SourceFilesTest`.

**Cost.** Such sources get new names, so the old ones must be emptied. A plain file still loses its last extension, whatever it is, as `.dat` and the like are common.
