# After a power cut, one read-only disk kept the cluster without a leader

**Found by** an independent test of release 0.4.0, which saw no leader for 110 s.

**Cause.** Only the node with the best log starts a generation. If its disk failed after its process had started, it still reported that log, but could not write its promise. The other four waited for it without end.

**Fix.** A search leaves out the logs of nodes whose disk fails, as if they were off, and names them in its message. What they know of later generations still counts.

**Test.** `HistoryIT.votersStartWithoutTheBestLogIfItsDiskFails`.

**Cost.** A forced recovery does not use the log on such a disk. Two failing disks leave three voters, which wait for a repair or for `cluster recover`.
