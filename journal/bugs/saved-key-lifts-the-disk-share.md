# A saved key lifted the disk share

**Found by** an independent test of [the fix for repeats](share-refuses-a-saved-loads-repeat.md), which caused it.

**How it showed.** Under a key that had saved a load, a library over its share sent another zip. The node's disk filled to its reserve, and another library's load got 503.

**Cause.** That fix held that a repeat stores nothing. But zip and Parquet are spooled before they are read.

**Fix.** A repeat counts as much of its body as its node's disk has lost since it began, and may take half of that disk's room above the reserve. The bound now lies in `Datasets`, which knows from the upload's first log entry whether the key has saved, so the query for that is gone.

**Test.** `DiskShareTest.aRepeatSpoolsAtMostHalfOfTheRoomOnItsNode`, and `theRepeatOfASavedLoadDoesNot` for the other side.

**Cost.** One look at the disk for each 64 KiB of a repeat.

**What that fix caused.** A test of it saw a repeat of CSV get 503, as other writers took half of the room meanwhile. All spools now go through `TemporaryFile`, which counts them for the thread that made them.
A repeat is charged with that count alone (`aRepeatThatSpoolsNothingIsNotRefused`, `theRepeatOfAZipIsChargedWithItsSpool`), and looks at the disk only if it has spooled.

**Not chosen.** Counting the whole body with a holding of 0. The cluster's figure includes the reserve, so the 10 MiB that showed the bug would still have passed. And on full disks it would refuse the repeat of a CSV file, which needs no room.
