# Two exports entered one folder of a bucket, and one deleted the other's rows

**Found by** an independent test of clients and connectors.

**How it showed.** Two commands started together. One exited 0 and the other 3, and the folder was empty.

**Cause.** Both wrote the mark `_temporary`, so each took the one mark in its listing for its own. They wrote parts of the same names, and the loser cleaned up.

**Fix.** A writer first writes a hidden claim with a random name, and goes on only if its listing shows nothing else. It deletes nothing but that claim otherwise.

**Test.** `BucketFilesTest.ofTwoWritersThatBothFoundAFolderEmptyOnlyOneEntersIt`.

**Cost.** One more write and deletion. Both writers can be refused.

**Not taken.** `If-None-Match` would always leave one winner, but some stores ignore it without a word.
