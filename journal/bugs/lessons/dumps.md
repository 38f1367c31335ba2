# Lessons: damaged dumps, and what a source is

## Damage

A sound structure does not show that a record is one record. Let every reader report all that it notices, and let the last dump say what is usual.

Entries:
[hole-in-a-dump-removes-records](../hole-in-a-dump-removes-records.md),
[stray-quotes-remove-records](../stray-quotes-remove-records.md),
[usual-rejects-block-a-source](../usual-rejects-block-a-source.md),
[inputs-that-cannot-be-told-apart](../inputs-that-cannot-be-told-apart.md).
