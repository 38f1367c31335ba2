# A read ended the way back from a recovery

**Found by** an independent test of recoveries.

**How it showed.** After a recovery from too old a log, the operator ran `records`. Back on the better log, every copy of its last load was gone.

**Cause.** The protection lasted while no run started and the data sets' sequence stood still. An export is a run, and a `trim` or a revocation moves the sequence. So each new kind of request ended the protection unless someone thought of it.

**Fix.** The protection is a flag that only named changes clear: a batch, an undo, the drop of a data set, a restore, and the start or drop of a job. Garbage of owners that began after the recovery is deleted meanwhile, so reads cannot fill the disks.

**Test.** `ForcedStartTest.noReadAndNoChangeBesideTheRecordsEndsTheWayBack`, `theGarbageOfLaterReadsGoesWhileTheWayBackIsOpen`.

**Cost.** A field in format 7. Right after a recovery, `trim` frees no room until one of those changes.

Ending the protection only by a command would be simpler. But an operator who forgot it would have a cluster that never compacts.
