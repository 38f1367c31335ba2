# A drill without `cluster restore` acted on the original

**Found by** a review of the documents against the promises.

**How it showed.** A backup was started on two new machines and one of the original's. A `drop` through the copy's connection file removed the original's data set.

**Cause.** The copy on the old address passed for a rolled-back disk, joined the original, and forwarded the command.

**Fix.** A folder notes its lock's inode and time of creation, its address and its seeds (`FolderPlace`). A copy with another address, or without one of its seeds, exits 2 until the operator runs `cluster restore` or gives `--moved`.

**Test.** `FolderPlaceTest`.

**Cost.** A file in format 7. A node that moves by a copy needs `--moved` once.

The inode alone would refuse every disk that is put back, which must rejoin by itself. The seeds alone would refuse an ordinary change of settings. A host's name changes with every container.

A backup from before format 7 has no note, and [needs the operator's word](old-folders-copy-acts-on-its-original.md).

A test of the fix found that the folder left behind by `--moved` could take the membership back. The moved copy now draws a new node id, and so replaces it.

Two rules for folders without a note were weighed, and not built. Refusing seeds that the log lacks would stop an ordinary upgrade with DNS names or retired seeds, and most nodes have no log. File times show only some copies, and cannot tell a drill from a disk that was put back.
