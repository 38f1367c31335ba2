# The same dump and table renamed again with another option

**Found by** a tester.

**How it showed.** A dump that swapped two ids came again with `--encoding utf-8`. The books exchanged their lasting ids and overrides.

**Cause.** A repeat was known by the upload's digest, which covers the options for reading.

**Fix.** The digest also has checksums of the table and of the files alone. If both are the latest dump's, nothing is renamed. If only the table is, as for a mended dump, a load that would rename a record is refused.

**Test.** `RenamedLoadsTest.aDumpThatIsReadInAnotherWaySwapsNothingBack` and `anotherDumpWithTheSameTableIsRefusedIfItWouldRenameAgain`.

**Cost.** To swap ids back with the same table, load it without `--replace`. A table is known by its bytes, so one that was saved in another form counts as new.
