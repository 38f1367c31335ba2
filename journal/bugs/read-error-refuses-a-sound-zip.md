# A node's read error was blamed on a sound zip

**Found by** a tester, who failed each call on a load's temporary files in turn.

**How it showed.** `load` exited 2 with "the zip data is cut short or damaged (Input/output error)", so no client tried again.

**Cause.** The readers of archives and of Parquet take any exception of their libraries for damage. The disk's errors were an `IOException` like the libraries' own. The client did the same with its copy of a pipe, and `sync` with its saved pages.

**Fix.** `TemporaryFile` throws no `IOException`, but a failure of the kind "not now". Before a reader blames its input, `Blame` looks for such a failure among the causes.

**Test.** `TemporaryFilesTest.aFaultOfTheCopyOfAZipIsNotBlamedOnTheZip`.

**Cost.** None.
