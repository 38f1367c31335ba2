# One unfinished folder stopped all sources of `--source-pattern`

**Found by** an independent test of the clients.

**How it showed.** `load d feeds --source-pattern 'feeds/([^/]+)/'` saved nothing, as `feeds/c/_temporary` was there.

**Cause.** A folder failed its own source alone only if it was an argument itself.

**Fix.** An unusable subfolder in which the pattern finds a name is left unopened, and fails that source when it is sent. A mark above the sources still refuses all, as each may be incomplete.

**Test.** `SourcePatternTest`.

**What the first fix broke.** It left a hidden `.spark-staging-1` unopened too, which hid its `_temporary`. It also failed a sound source for an empty subfolder. Now only a source's topmost, visible folder is left unopened.

**Open until 0.6.0** ([the rule that closed it](../folders-and-their-names.md#sources)). A pattern such as `([^/]+)/[^/]*$` also fits the folder above, which then fails as one source. Nothing is saved.
