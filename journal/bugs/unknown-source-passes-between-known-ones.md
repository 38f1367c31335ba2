# A source that never existed gave an empty table, and one that did was refused

**Found by** testers' records of requests.

**How it showed.** After `revert --to`, `changes`, `published` and `merged` took `--source lib2` with exit 0, where only `lib1` and `lib3` existed. After a revert or a trim, they refused a source that a publication had had.

**Cause.** A source counted as known if a batch's range of ids overlapped its own, or if a kept publication had changed it. A batch of several sources covers all names between them.

**Fix.** `SourcePrefixes.has` asks for a batch of that source, or for an id. `PublicationHistory.hasHad` also asks the change times, which name each source that came or went, and outlive a trim.

**Test.** `MergeFlowTest.soIsOneWhoseNameLiesBetweenThoseOfABatch` and `aSourceThatWasPublishedStaysKnownAfterARevertAndATrim`.

**Cost.** For a name that no batch has, the ids of batches without a source are read until one has it.
