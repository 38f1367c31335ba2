# `nightly.sh` kept an interrupted job for ever

**Found by** an independent test of the operator's tools.

**How it showed.** After an outage during one night's job, `KEEP=1` kept two jobs.

**Cause.** The script recorded a job only after it had ended, and needed the cluster for that.

**Fix.** `run` prints the id into a file that also has the cluster's id. The next night on that cluster records the job.

**Test.** `NightlyScriptTest.aJobThatAnOutageCutOffIsDroppedOnItsOwnCluster`.

**Limit.** A job stays if its id never reached the script, or if the connection file names no cluster. The script cannot tell that it is its own.
