# A file that was rewritten during a load, and then moved, was saved as a mixture

**Found by** an independent test of the clients.

**How it showed.** `export > feed.csv && mv feed.csv done.csv` ran during a load of `feed.csv`. The load exited 0 with the old file's first records and the new file's last.

**Cause.** The check for changes asks for the size and time by name, and took a missing name for "unchanged". Java cannot ask an open file for its time.

**Fix.** `WatchedFile` holds a second descriptor. If the name is gone at the end, it reads the file again through that and compares checksums.

**Test.** `UploadBodyTest.aFileThatIsRewrittenAndThenLosesItsNameIsRefused`, which failed before.

**Cost.** A CRC32C of each file as it is read. Refusing every file that loses its name was the simpler choice, but replacing a dump by a rename is the safe way to write one.
