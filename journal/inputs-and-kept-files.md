# A job's inputs, and the files that it keeps

## The problem

Two lists decide whether a later job is right, and both were written by hand in several places.

- **What may differ from the parent.** `IncrementalFlow` checked the family, the manifest's revisions and whether dates had been counted. `IncrementalEntityFlow` checked the model and the entity rules, and had a rule of its own about sources. A forgotten input gives stale answers with exit 0.
- **Which files a value keeps.** Thirteen `files()` methods and three commits listed them. A forgotten file is deleted while a result still names it.

The indexes that later jobs are to keep would have lengthened both lists.

The name by which the log chooses a parent was also a hash of an edited `toString()`. So it was only a candidate: `[a, b]` and `["a, b"]` print alike. The flow then parsed the parent's job file again, with the later release's parser, to be sure.

## Inputs

| option | verdict |
| --- | --- |
| Store the parent's `JobSpec`, and compare by `equals` | Every commit's log entry would carry the preset's fields once more, and the stored form would freeze `JobSpec`. |
| A record with one digest for each input, compared by reflection | A release that adds or drops an input could not read the other's record, as unknown fields are errors. |
| **A map from an input's name to 128 bits** | Chosen. Five entries take about 220 bytes. A name that one side lacks is a difference like any other. |

A consumer names the inputs that it has a handler for. The job handles weights, threshold and entity rules. Entities handle the threshold. Any other difference means a full run, so a new input is safe until somebody writes its handler.

The digests are of CBOR, which has lengths. One trap: `Levenshtein(1)` and `DamerauLevenshtein(1)` encode alike, so the measures' names are added. `JobInputsTest` has that case.

Results before format 8 have no inputs, and are never parents. That costs one full job after the upgrade, and removed the special case for 0.6.0's uncounted dates.

Sources are no input. The first idea was a digest of the sources that records without a source may belong to. It misses a record that leaves a source's batch for a batch without a source while that source goes: both digests are empty. The test needs both snapshots, so it stays `LinkedSources.agree`, which entities now use in place of their coarser rule.

## Files

`FileRefs.in` walks fields, collections, maps and arrays by reflection. A class that it cannot open is an error, not a leaf.

Collecting references through Jackson's serializer would see exactly what is stored, but would encode every manifest twice, and cannot see into `Packed` records. It was not built.

A value's files are found one level deep: the walk reads no file. A commit therefore names each directory file together with the value that it holds.
