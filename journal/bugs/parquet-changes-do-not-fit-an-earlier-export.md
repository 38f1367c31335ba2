# Parquet changes can have another type than an earlier full export (open)

**Found by** a reading of the code.

**How it showed.** A field is text in the export of publication 1, and a list in the changes of publication 2.

**Cause.** A column is a list if any record of its publication has several values.

**Fix.** None. If `issn` is `1` and then `[1, 2]`, the first export cannot know of the second, and no text column holds the list. Only making every field a list in every export would do, which breaks each program that reads a field as text. No value is lost either way.

**The two inputs.** Two data sets have the one record `{"issn": 1}` and export it, with the same request. One never gets a list, and its readers were promised text. The other gets `[1, 2]` the next night.
Nothing differs at the first export, so both get one type, and it is wrong for one of them. Refusing the later changes would only withhold the list, and each file states its own types.

**Test.** `EngineCatalogueTest`, expected to fail.

**Cost.** None.
