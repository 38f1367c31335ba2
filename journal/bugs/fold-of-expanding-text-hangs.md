# `fold` took hours on a long text that expands

**Found by** an independent test of release 0.4.0.

**How it showed.** A job of two records of U+FDFA stayed in `sample`, and its tasks outlived `cancel`.

**Cause.** `ByteWriter` grew by half of what was written, not of its capacity. A caller that asks for all the rest each time got a new array for every character.

**Fix.** It grows by half of its capacity.

**Test.** `ByteWriterTest`.
