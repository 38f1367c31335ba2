# Parquet changes can have another type than an earlier full export

**Found by** a reading of the code.

**How it showed.** A field is text in the export of publication 1, and a list in the changes of publication 2.

**Cause.** A column is a list if any record of its publication has several values.

**Fix.** None. If `issn` is `1` and then `[1, 2]`, the first export cannot know of the second, and no text column holds the list. Only making every field a list in every export would do, which breaks each program that reads a field as text. No value is lost either way.

**Test.** `EngineCatalogueTest`, expected to fail.

**Cost.** None.
