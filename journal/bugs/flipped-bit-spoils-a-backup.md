# A backup exited 0 with damaged metadata, and pushed out the good ones

**Found by** a tester, who flipped a bit in the serving node's temporary file. The other cases came from reading.

**How it showed.** Two backups exited 0, and the good one before them was deleted. Neither restored: "this is not the state of a backup".

**Cause.** The state passed through an unchecked file, and only a restore unpacked it. Any manifest that could be read counted as a kept backup.

**Fix.** The file is checked. The state is a Zstandard frame with the leader's checksum, and `backup` unpacks it before it copies anything. It also reads new files back from a folder.
An earlier backup counts among those kept only if its state unpacks and all its files are sound, also those that only it needs. Otherwise a warning names it, and an older one stays.
If a damaged manifest may have been the only one with a higher `--keep`, nothing is deleted until `--keep` is given.

**Test.** `KeptBackupsIT`, `MomentsTest.aStateThatTheDiskHasChangedIsNotPassedOn` and `BackupWriterTest`.

**Not taken.** A CRC32C beside the state would have needed a new message, and could not have checked what earlier releases stored.

**Cost.** Each backup reads the files of all kept backups, and in a folder its new ones too. `backup` and `restore` now load the compression library from the temporary folder, as nodes do.
