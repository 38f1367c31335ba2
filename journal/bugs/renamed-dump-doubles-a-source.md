# A renamed dump doubled a library

**Found by** an independent test of the nightly script.

**How it showed.** `north.mrk` came as `North.mrk`, and the night published its 3,000 records twice.

**Cause.** `--source-per-file` took any name for a new source.

**Fix.** In a data set with sources, a name from a file starts none without `--new-sources`. `--source NAME` is the caller's own word, and needs nothing more.

**Test.** `SourceLoadsTest.aNameThatIsNoSourceYetIsNeverSent`, and `CommandsIT`.

**Cost.** One listing before the loads. Repeating a first load that saved only some sources needs the option.

**What I rejected.** Similar names prove nothing, as `lib1` and `lib2` show, and neither do shared ids, since many libraries count from 1. `--source-pattern` without `--replace` stays free, because many machines load the parts of a first night with it at once.
