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

**Why a reject without an id stays open.** Take a holding of 0 and 1, and the dump `0,v⏎#REF!,v`. One library's spreadsheet has spoiled the id 1.
Another has withdrawn 1, and added a book whose id was spoiled. The bytes, options and holding are the same, and 1 must stay for the first
and go for the second. Refusing both breaks the promise that the readable records load, and a library with one record that always lacks its id
could never withdraw another. `aRecordWhoseIdADumpSpoilsStays` is the known issue.

**Ids that damage hides.** An independent test of the fix damaged single bytes, and found intact ids that were missed. A line of JSON with a fault in its syntax now tells
its outer id among nested ones, and one of MARC-in-JSON its 001. An id in a subfield is still missed if the directory or the syntax before it is damaged, as is
any id whose tag, key or braces are, and a 001 behind a misshapen field in a MARC-in-JSON array. No fix was tried for those. `aBookWithADamagedDirectoryTellsAnIdInASubfield` is the known issue.
