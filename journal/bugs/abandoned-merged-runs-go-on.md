# Abandoned `merged` runs went on

**Found by** an independent test of limits and rights.

**How it showed.** Eight readers hung up, their runs committed for nobody, and the ninth was refused for up to 50 s.

**Cause.** A reader held its run only once the run had ended.

**Fix.** One log entry, `StartLeased`, starts the run and holds it. The run goes with its last hold, ended or not.

**Test.** `LeasedRunsTest`.

**Cost.** A new log entry in format 7, and one renewal in the log every ten seconds while a reader waits.
