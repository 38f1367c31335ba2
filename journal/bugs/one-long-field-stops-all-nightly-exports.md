# One long field stopped every library's feed

**Found by** an independent test of limits and libraries' rights.

**How it showed.** A valid 866 of 9,999 bytes grew by its `$5`, and each night exited 2. By reading, a long 505 from MARCXML, a tag of four letters or one row from a CSV file did the same.

**Cause.** Whatever ISO 2709 could not hold refused the whole export.

**Fix.** A holdings field that is too long is repeated. With `--adapt`, which the script gives, so is any other field; an unwritable tag goes into an 886; and a record from a table takes part with its id and title.

**Test.** `MergedMarcTest`, `MarcFormatTest`, `NightlyFeedIT`.

**Cost.** With `--adapt`, a field that MARC 21 does not repeat may be repeated.

**What else was considered.** Falling back to MARCXML would hand 4,000 libraries a file that their loaders do not expect. Without `--adapt` the refusal stays, since cutting changes what some fields mean.
