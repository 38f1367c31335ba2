# Simultaneous or packed uploads passed a library's share

**Found by** the developer of [the share](one-library-fills-the-disks.md), as what it left open.

**How it showed.** In tests, two uploads each took a whole share, and so could a gzipped dump that grew when it was stored.

**Cause.** Each request counted only its own body, as it was sent. A dump was not checked again when it was saved.

**Fix.** An upload counts the larger of what it has read and what it has stored (`UploadMeter`), together with its library's other uploads on that node. At its end it counts the library's holding again, so it sees what other nodes have saved meanwhile.

On a real node that was not enough: 5 MiB of gzip stored 58 MiB in two seconds, before the nodes' figures fell. So an upload also takes what it has stored off the room that it began with.

**Test.** `DiskShareTest`: `simultaneousUploadsHaveOneShare`, `aPackedDumpCountsAsItIsStored`, `whatAnUploadHasStoredIsNotFreeAlthoughTheFiguresLag` and `aDumpCountsWhatWasSavedDuringIt`.

**Cost.** One more query at the end of a library's load of over 64 KiB. Room that is freed during an upload helps only the next one.

**Still open.** Uploads to different nodes see each other only as free space that falls, until one is saved (`uploadsToTwoNodesHaveOneShare`). Two that end in the same moment can both be saved. A common count would need each node to report its uploads to the leader; that was not tried.

**Left by choice.** A library that is over its share through one data set cannot send a dump of over 64 KiB to another, even a smaller one. The old dump stays for `undo`, so the new one would add to the disks. A dump of the large data set, or an empty one, passes.
