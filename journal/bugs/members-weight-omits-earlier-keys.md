# A member's weight omitted its earlier keys

**Found by** a tester of 0.7.0, by reading. No run was seen to fail.

**How it showed.** A member of 48 big blocks weighed 128 bytes in the last of them, where its earlier keys alone take 188.

**Cause.** `EntryWriter` weighed only the id and the fields. Runs and sub-blocks are cut by weight, so those of giants that share many keys were larger than planned.

**Fix.** Each earlier key adds four bytes. The sets of such keys in the log were left as they are, since the summaries that hold them are compressed.

**Test.** `SkewTest.aMemberOfManyGiantsWeighsItsEarlierKeys`.

**Cost.** Such blocks get smaller tiles. That was not timed.
