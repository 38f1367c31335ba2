# One backup ended the voters

**Found by** an independent test of the operator's tools.

**How it showed.** With 20 MiB of metadata that hardly compressed, `backup` ended nodes of 384 MiB. They ended again at each restart.

**Cause.** The log entry that began a backup compressed the whole state, on every voter and in every replay. Its answer was then copied several times.

**Fix.** The entry only holds the files. The leader compresses its state into small parts, for one backup at a time, and the serving node streams them into its answer (`Moments`).
The copy is taken before the hold, and taken again if a file has gone in between. A restore keeps the state in parts too.

**Test.** `MomentsTest`.

**Cost.** The serving node writes the metadata to its disk once.

At first that node passed the leader's stream straight on, and a test of the fix found that one slow caller then stopped all other backups. Now only a node with a full disk does so.
