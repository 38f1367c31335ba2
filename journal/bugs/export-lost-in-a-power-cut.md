# An export that had exited 0 could be gone after a power cut

**Found by** an independent reading of the command line.

**How it showed.** It was not shown with a real cut. A recording of the syncs showed the file and not its folder, so the name could still hold last night's file after a cut.

**Cause.** `AtomicOutput.publish` synced the contents and then renamed them, but did not sync the rename.

**Fix.** It syncs the folder too, unless the user may only write there.

**Test.** `AtomicOutputTest.theNewNameOutlastsAPowerCut`, which reads the JVM's own events for `force`.
