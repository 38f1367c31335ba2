# A later job inherited a file whose copies were all damaged

**Found by** the developers, in a review of rounds without scans.

**How it showed.** A job committed, and reading its pairs failed. Later entities kept lists of tiles in the same way, and a publication its tables of lasting ids.

**Cause.** A commit asked only whether the holders of inherited files were up.

**Fix.** One holder [verifies each inherited file](../inherited-files.md) before the commit, and damage makes the run start again in full. `publish` has all that it inherits read through.

**Still open** for the later rounds of `follow`. That entry has the designs that lost.

**Test.** `InheritedFilesTest`, the last step of `NextNightIT`, and `CatalogueChangesIT.noPublicationBuildsOnLostLastingIds`.

**Cost.** A later job and its entities read one copy of what they inherit, and `publish` all copies. That was not timed.
