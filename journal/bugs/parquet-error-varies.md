# The message for one damaged Parquet file varied

**Found by** `PiecesTest.parquet`, which failed in one of several runs.

**How it showed.** The cause was given as a method of the library, or as "(null)".

**Cause.** It was the message of a `NullPointerException`, which the JVM leaves out in compiled code that throws it often.

**Fix.** Such exceptions get one plain text.

**Test.** That one, which compares the messages of two readings. Without the fix it fails only now and then.
