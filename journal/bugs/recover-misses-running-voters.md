# `cluster recover` used a stale log although the present voters were running

**Found by** an independent test of release 0.4.0.

**How it showed.** The votes had left the seeds. After a power cut, `cluster recover` exited 0 from a seed's old log. A load and a job were gone, and so were the logs that had them.

**Cause.** The search asked the seeds and the voters that the best log named. The old log named none of the present voters.

**Fix.** Every node with a log calls the seeds while it has no leader. A node now names its recent callers in its answer (`LogSearch`), so they all find each other. Before a forced start, every member in the replayed state is asked too, and the search begins again if one knows more. Logs that a forced start passes over are kept.

**Test.** `HistoryIT.recoveryFindsVotersThatNoOldLogNames`.

**Cost.** A new call, `seat.search`. A forced start calls every member.

Asking only the members was not enough: the present voters may have joined after the old log ends.
