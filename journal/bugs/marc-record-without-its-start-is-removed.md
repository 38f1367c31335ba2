# A MARC record that had lost its start removed its stored version

**Found by** an independent test of the later changes to the readers.

**How it showed.** With `--replace --rejects`: a `.mrk` record without its leader and 001, a binary one without its first 12 bytes, and a 001 in JSON without its closing quote.

**Cause.** The first passed for the rest of another record, the second for one without a 001, and the third gave a wrong id.

**Fix.** Fields without a leader behind a record with a title have a hidden id. So has a JSON id that runs over the end of its field. Digits in place of the leader's codes show a shifted directory.

**Test.** `RejectIdsTest.aBookWithoutItsStartOrItsIdsEndIsKeptOrUnidentified`.

**Cost.** A blank line between two fields behind the title of a `.mrk` record looks the same, so such a dump is refused if it would remove records. The first fix also refused a note of two paragraphs.
