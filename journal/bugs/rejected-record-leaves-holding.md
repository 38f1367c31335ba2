# `--replace --rejects` removed a sound stored record whose new version was unreadable (open)

**Found by** a reading of the documents of release 0.4.0, which described it.

**How it showed.** One bad byte in tonight's dump took a book out of the holding, with exit 0.

**Cause.** A replacing batch ends all that it does not hold, and a reject had no id.

**Tried, in b6f9f7b.** Readers report the id of a reject where they have read it. `StoredVersions` copies the live records of those ids into the batch, unless
it has a row or a deletion for them. So jobs, compaction and `undo` see an ordinary batch. Authority records and deletions report no id.
With `--max-shrink 100` a failure to read the old files is passed over, as such a load may be meant to make up for them.

**Its tests.** `BatchCountsTest.aRecordThatADumpSpoilsKeepsItsStoredVersion`, `MarcRecordsTest.anUnreadableBookTellsItsId` and
`TableReaderTest.anUnreadableRowTellsItsIdUnlessThatMayHaveSlipped`. `DatasetsTest.aDumpThatIsCutShortEndsNoHoldingEvenWithRejects` expected the loss, and now expects the record.

**Its cost.** A dump with such rejects merges its index once more, and reads the segments that hold them. Their ids may take 16 MiB.
The staged batch has one more member. The copy is of the version that was live when the dump had been read, also if another change gets in before its confirmation.

**Not chosen.** Refusing a dump that both rejects and removes, or letting it remove nothing. Either way, a library with one record that is always bad could never withdraw another.

**Left.** A reject without an id could stand for any record that the dump lacks, or for none, and nothing tells which. That is so if the id itself
is damaged, or binary MARC has no sound directory. The JSON and Parquet readers also stop at a fault that comes before the id, and could be made to read on.
`aRecordWhoseIdADumpSpoilsStays` is the known issue.

**Undone.** The copy [undid confirmed changes](kept-reject-undoes-confirmed-change.md), so this bug is open again, for every reject.
`aRecordThatADumpSpoilsKeepsItsStoredVersion` is a known issue too.
