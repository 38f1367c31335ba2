# `serve` refused a catalogue of tables

**Found by** a tester.

**How it showed.** Without any MARC record in the data set, `serve` and `merged --adapt` ended with "choose a table format", which `serve` has not. The manual says that a table's record takes part with its id and title.

**Cause.** Brief records were allowed only beside MARC records.

**Fix.** They are always allowed when adapting. The refusal that is left, for MARC that was loaded before 0.6.0, advises only a reload. Without `--adapt`, it names that option.

**Test.** `MergeFlowTest.tablesAloneGiveMarcOnlyIfItIsAdapted`.

**Cost.** None.
