# A zeroed tail of binary MARC passed for padding

**Found by** a reading of the fix that caused it.

**How it showed.** Zeros in the place of a dump's last records removed them, if they were under 2,048 bytes and the file ended at a block's end.

**Cause.** A filled last block was no flaw at all, since its length changes each night. The end of a piece in the middle of a large file counted as such an end too.

**Fix.** Filling the last block with a certain byte is a habit, which the last dump must have shown. A filling of any length shows it for every block size that divides the file.

**Test.** `HoledDumpsTest.aZeroedTailIsNoPadding`, beside `aWriterMayFillItsLastBlock`.

**Cost.** If a padding writer's records happen to fill the last block exactly, its next dump removes nothing until an operator acts: one night in 512 to 2,048. For a writer that pads with zeros, a zeroed last record equals a cut dump.

**A wrong guess.** I first let every file that ends at a block's end show the habit. But zeroing keeps a file's size, so the sound dump would have excused its own damaged copy.
