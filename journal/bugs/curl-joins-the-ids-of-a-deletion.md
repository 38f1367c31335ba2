# `curl -d` joined the ids of a deletion

**Found by** a reading of the code by an independent test of connectors.

**How it showed.** A list of `1` and `2` arrived as `12`, which is another record.

**Cause.** `-d` drops line ends, and only tables were checked for that.

**Fix.** A list without any line end is refused if it has the content type of a form, which is curl's default.

**Test.** `DeletionFilesTest.idsThatCurlHasJoinedDeleteNoOtherRecord`.

**Cost.** `curl -d 12` for one id has the same bytes, and needs a line end or `text/plain`.
