# A power cut could leave a folder that only looked whole

**Found by** a reading of the script.

**How it showed.** No power was cut. The script renamed its folder without syncing the tables in it, and the next night would have gone on from there.

**Cause.** `awk` writes the tables, and syncs nothing.

**Fix.** The script syncs all files, renames the folder to `.finished`, syncs again, and only then gives it its number. The next night completes a last renaming that was lost.

**Test.** `NightlyScriptTest` checks the order of the calls, and loses the last renaming.

**Cost.** One sync for each source with changes.

**What else was considered.** One renaming followed by a sync is not enough. A library could fetch the folder just before a cut takes it back, and the next folder would then skip whatever changed and changed back.
