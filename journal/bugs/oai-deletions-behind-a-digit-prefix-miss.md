# OAI deletions missed behind a digit, and a repeat was refused

**Found by** an independent test of the [check of prefixes](oai-end-misses-the-001.md).

**How it showed.** Under `--id oai-end`, a harvest that only deleted `ABC01000000043` left `000000043`, with exit 0. A second deletion of `ocm42` was refused if there was a record 42.

**Cause.** No prefix could end in a digit, and a live id behind a prefix was taken for proof that the prefix was no part of the id.

**Fix.** A prefix may end in a digit. The harvest is refused only if no stored row of the source, live or not, has an id of that form.

**Test.** `OaiEndsTest`.

**Cost.** Before it refuses, it reads the source's ids. Once a dump or a compaction has taken away the last id that starts with `ocm`, a harvest that only deletes `ocm42` is refused while 42 is live.
It would have changed nothing.

**Why the rest stays open.** With 41 and 42 stored, the deletion of 142 may be that of 42 behind the prefix 1, or of a record that came and went between two harvests. That is ordinary, and must load.
Likewise, with only 42 stored, `ocm42` may be a repeat or a miss. `deletionsBehindAPlainNumberAreRefused` and `aRepeatPassesAfterADumpWithoutItsForm` are the known issues.
