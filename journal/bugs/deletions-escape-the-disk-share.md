# A library's deletions and small loads escaped its share of the disks

**Found by** an independent test of [the share](one-library-fills-the-disks.md). Its developer then found two more ways by reading.

**How it showed.** A library over its share could send any number of deletions of unknown ids, and each id was stored.

**Cause.** To let a library shrink, only loads counted what it held, and the end of the route's path told which those were. Bodies under 64 KiB were never checked. And a dump that an empty one had replaced counted nowhere, although `undo` kept it.

**Fix.** Every batch of a library that can pile up is checked where it is confirmed, by its stored size. By then the ids of a deletion have been counted, and it passes freely if at least half of them had a record. A record can be removed only once, so that is bounded.
What `undo` keeps in other data sets counts, each shared file once. `SourceRights` says which route's upload breaks off early.

**Test.** `DiskShareTest`. On a real node with 19 MiB left, a library of 28 MiB could not delete 100,000 unknown ids or load two records. It could delete 100,000 of its own and load a smaller dump.

**Cost.** One more query for each batch of a library that is no dump. A deletion is refused only once it has been sent.

**Not chosen.** Refusing any unknown id would refuse ordinary lists of withdrawals. A dump cannot be judged by whether its stored size falls, as a smaller dump reuses the old files and adds masks.

**Left.** Uploads that run or wait at the same time do not count each other. A dump counts as it was sent, so a packed one can take more.
