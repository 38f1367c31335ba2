# A folder could not be loaded if a file's name was not UTF-8

**Found by** an independent test of the clients.

**How it showed.** Exit 2, "No such file or directory", for a readable file.

**Cause.** `Path.toFile` loses the name's bytes.

**Fix.** A regular file is opened by its path.

**Test.** `UploadBodyTest.aFoldersFileNeedsNoNameInUtf8`.
