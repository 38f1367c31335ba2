# A mended or late file of changes undid the newer files

**Found by** a tester of `sync`.

**How it showed.** A rejected row was mended in the file of the 2nd. The next `sync` rolled back the edit of the 3rd, and brought back a record that was deleted on the 4th.

**Cause.** Only a dump made newer files load again.

**Fix.** One rule in `FeedFiles` for all kinds of files replaces that of the dump. Each mark has its turn among the source's loads, and a file is due while an older one has a later turn.
A file is refused if a newer one has gone, or if the names give no order and its numbers are lower than a loaded file's.
The first fix left out changes from before the loaded dump. A second tester showed that this skipped new ones with lower numbers in silence, and loaded old ones when the next dump came. The second fix loaded them and then the dump again, but a third tester showed that the limit on shrinking can refuse that repeat. They are now refused. That tester also had a change undo the deletions of its own day, so each mark has its file's kind.

| option | why it lost |
| --- | --- |
| Clear the newer marks in the late file's batch | A batch takes 100 marks, and a source may have 9,000 files. |
| Use the order in which the cluster lists the marks | An undo moves a mark to the end, so the file would count as loaded last. |
| Load newer files again by name, where the names give no order | `new_202601` follows `changed_202602` by name, and all deletions follow all changes. |

**Test.** `FeedFilesTest`, from `aFileCountsByItsNameAndBytes` to `aLateFileAmongOtherNamesNeedsAnOrder`. The first had expected the newer file to stay undone.

**Cost.** A late file loads all newer ones again. Names whose numbers start over, such as days of the month, are refused until they are given later ones.
