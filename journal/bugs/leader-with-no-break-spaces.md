# A leader with no-break spaces made a full record partial

**Found by** a trial of each text reader with files as people save them.

**How it showed.** A MARC-in-JSON record that was copied from a web page had `description` `partial`, so the preset forgave it more.

**Cause.** The encoding level was a no-break space, and not a blank.

**Fix.** `MarcLeader` reads one as the other.

**Test.** `MarcRecordsTest.noBreakSpacesInALeaderAreBlanks`.
