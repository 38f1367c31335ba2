# Rows of UTF-16 at the end of a one-column table loaded as ids

**Found by** an independent test of the clients.

**How it showed.** The load succeeded, with zero bytes in the appended ids.

**Cause.** Such bytes are valid UTF-8. In a wider table, the zero after a line end makes a row of the wrong width, but here it made an id.

**Fix.** A table's row is unreadable if its id starts with a zero byte. A line end of UTF-16 always leaves one. So is the first row of little-endian text, whose id has a zero behind each character. Ids that are padded with zeros still load.

**Test.** `JoinMarksTest.appendedRowsOfUtf16AreNoIds` and `norDoesTheFirstAppendedRowLoadBesideTheRejects`.

**Cost.** An id that really starts with a zero byte, or is one character and one zero, must come as JSON or Parquet.
