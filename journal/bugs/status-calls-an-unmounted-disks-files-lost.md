# The status called the files of an unmounted disk lost

**Found by** an independent test of [the fix for the status's advice](status-asks-for-nodes-that-are-up.md), which caused it.

**How it showed.** A node started without its disk. The status said that six files were lost, and advised dropping jobs. With the disk back, all records were read.

**Cause.** An empty folder replaces the member of its name, so no member was down, and that passed for proof.

**Fix.** The status says only what it knows: the files are on no node, and none is down. It advises looking for the disk. The manual says what to do if there is none.

**Test.** `AssessSurvivalTest.theFilesOfReplacedFoldersAreNotCalledLost`.

**Not chosen.** Saying "lost" unless a member was ever replaced. A disk that is mounted only at `store/`, or an old snapshot of one, keeps its member's id and lacks the files all the same.
