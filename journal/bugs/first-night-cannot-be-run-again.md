# A first night that was cut off could not be run again

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut in the first load, each later run of `nightly.sh` refused the other libraries as renamed, and wrote the entities of 200 of 600,200 records.

**Cause.** It came from the fix for [renamed dumps](renamed-dump-doubles-a-source.md), which takes any saved source for the end of the first load.

**Fix.** When the cluster lacks the data set, the script notes its arguments. It passes `--new-sources` for those very arguments, until one load has saved them all.

**Test.** `NightlyScriptTest.aFirstNightThatWasCutOffMayStartItsOtherSources`.

**Not taken.** A missing list of jobs would tell a first night too. But so it would after a move to another machine, and every night under a dated file name.
