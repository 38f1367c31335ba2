# One damaged byte in last night's entities hung tonight's

**Found by** an independent test of the core.

**How it showed.** With `--tolerate 0`, the scrubber found a flipped byte in a file of a job's entities. The next night's `entities` never answered, and its run was replayed twice a second: "no node holds file".

**Cause.** The run inherited the file without reading that byte. A damaged last copy stays on its disk, so it passed the glance before the commit. The log then refused the commit for now, and no file was a suspect.

**Fix.** Before any run commits, it looks its kept files up in the log. One without a holder counts as lost: a run makes its own file again, and starts again in full for an inherited one.

**Test.** Both cases of `StruckCopiesTest` hung without the fix.

**Cost.** One look-up in memory for each kept file.

**Passed over.** Reading the inherited matches of tiles through every night would not close the window between that read and the commit. Only later runs read those files, and they start again in full if they meet damage.
