# `--replace` took an archive with an empty part, and removed that part's records

**Found by** an independent test of release 0.4.0.

**How it showed.** A dump of twelve parts in one tar.gz or zip, one of them empty, exited 0 with 500 records removed.

**Cause.** The check ran once for each uploaded file, so one member with records hid the empty ones. It also asked the
archive's name for a format, so a zip with a header-only CSV could not empty a source.

**Fix.** Readers tell the sink when each file ends, with its own name and format, and `LoadSink.ended` judges it.

**Test.** `LoadSinkTest.anEmptyFileInAnArchiveRefusesAReplace`.
