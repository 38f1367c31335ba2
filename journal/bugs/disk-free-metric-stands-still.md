# The metric of free space stood still

**Found by** an independent test of the operator's tools.

**How it showed.** It showed 68.4 GiB while 64.3 were free, so the alert on its trend saw none.

**Cause.** It gave the heartbeat's figure, which moves only by an eighth.

**Fix.** Each scrape measures the disk.

**Test.** `MetricsTest`.
