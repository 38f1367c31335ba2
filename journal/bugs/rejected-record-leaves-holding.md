# `--replace --rejects` removed a sound stored record whose new version was unreadable

**Found by** a reading of the documents of release 0.4.0, which described it.

**How it showed.** One bad byte in tonight's dump took a book out of the holding, with exit 0.

**Cause.** A replacing batch ends all that it does not hold, and a reject had no id.

**Fix.** Readers tell a reject's id: also behind the fault in JSON, from either end of a row of the wrong width, and from the first field
of binary MARC without a sound directory. Authority records and deletions tell none. The staged batch holds only the dump, and a file with those ids.
Each try at confirming it copies their live versions into it (`StoredVersions`), and the log takes the copy only if the source
has not changed since. So jobs, compaction and `undo` see an ordinary batch. Kept records still count towards `--max-shrink`.

**Test.** `StoredVersionsTest` and `RejectIdsTest`. `DatasetsTest.aDumpThatIsCutShortEndsNoHoldingEvenWithRejects` expected the loss, and now expects the record.
A test that loaded such a dump over lost files now expects a failure that says to empty the source first, and then follows that.

**Cost.** Each try writes the dump's index again, 20 bytes a record, and keeps it until the load ends. So a steady stream of changes to the same source
outruns it sooner: at three a second, two of four dumps of 600,000 rows ended in exit 3, unsaved. The staged batch and its command each have one more member.
A row of the wrong width may name a second id, and so keep a withdrawn record of that id until the row is mended.

**Failed.** Copying once, before the confirmation, [undid confirmed changes](kept-reject-undoes-confirmed-change.md).

## Ids that damage hides

**Found by** an independent test of the fix, which damaged single bytes. An id in a subfield was missed if the directory or the syntax before it was damaged,
as was any id that was itself spoiled. Its record left the holding, with exit 0.

**Cause.** A reject that told no id was taken to stand for no record.

**Fix.** It may now stand for any, unless its reader knows better: the record plainly has no id, is an authority or a deletion, or is no record at all, such as a
line of a log. A dump with such a reject is refused if it would remove a record, unless `--max-shrink` is 100.
To make that rare, binary MARC finds its id by the directory's entry for it, counting from either end of the record. A line of JSON with a fault in its syntax tells
its outer id among nested ones, and one of MARC-in-JSON each 001.

An independent test of the core found sound JSON whose id was missed: one that was nested or spelled `102.0` behind a bad value, and any in a line of over 4 MiB.
Reading on now names each value as a sound record would, and a long line is searched in its first 65,536 characters.
It also found that a too wide row told its id from only one end if that was the first or last column. It now tells both, as the manual said.

**Test.** `StoredVersionsTest.aRecordWhoseIdADumpSpoilsStays`, and in `RejectIdsTest` a record that is damaged at each byte in turn.

**Cost.** A library whose dumps always hold such a reject must mend it, or give up the limit, before it can withdraw records. The staged batch and a piece's result each have one more member.

**Not chosen.** Loading the dump and removing nothing: withdrawn records would stay in every job, with exit 0, for as long as the reject recurs.
Taking every `$c` of a damaged record for its id: a year in 260 is also a valid record number, and a record that is cut before its 999 would seem to be identified.

**Why the rest stays open.** Take a holding of 0 and 1, and the dump `0,v⏎,v`. One library has emptied the id 1 by mistake.
Another has withdrawn 1, and has a book that never had an id. The bytes, options and holding are the same, and 1 must stay for the first
and go for the second. Records without a 001 are a common reason for `--rejects`, so refusing both would stop sound nightly dumps.
The same holds for damage that spells another id, tag or kind of record. `aRecordWhoseIdADumpLeavesOutStays` is the known issue.
