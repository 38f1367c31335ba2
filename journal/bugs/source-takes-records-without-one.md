# A new source removed records that were loaded without one

**Found by** an independent test of dumps.

**How it showed.** The first dump of `hal.csv` replaced two and removed six theses with ids such as `hal:1`. In the other order, `hal:77` joined the source `hal`, and lost its pairs under `link: across_sources`.

**Cause.** Dumps, counts and linking took a record's source from its id, and nothing kept the two kinds of id apart. `one_per_source` alone took it from the batch.

**Fix.** The id decides everywhere. `SourcePrefixes` refuses the load that would make such a record part of a source, unless `--prefixed-ids` says that this is meant. The log entry has a batch checked again if the other kind came meanwhile.

**Test.** `SourcePrefixesTest`, and `EntityRulesTest.aRecordBelongsToTheSourceThatBeginsItsId`.

**Cost.** In a data set with both kinds, a load may read ids once more. Entities under `one_per_source` have a new revision. A staged batch stores one more flag.

**What I rejected.** Taking the source from the batch everywhere would leave `hal:1` with two owners, as both spellings are one id.
