# After a restore, each night failed and kept its job

**Found by** an independent test of the operator's tools.

**How it showed.** Each night published and then exited 2 with "has no publication 2". Jobs piled up under `KEEP=1`.

**Cause.** The latest folder's publication was lost with the restore. Old jobs were dropped only after a whole night.

**Fix.** The script [recognizes the folder](nightly-exports-nothing-on-a-rebuilt-cluster.md) and says what to do. It drops old jobs before it publishes. A first version dropped them on exit, which buried the advice under "Dropped".

**Test.** `NightlyFeedIT`.

**Cost.** Each library must load a full export, as nothing knows the lost ids any more.
