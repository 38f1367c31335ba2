# Sound files from pzstd and bsdtar were refused or read as text

**Found by** an independent test of release 0.4.0.

**How it showed.** A Zstandard file that starts with a skippable frame was taken for text. Zeros after the last gzip,
bzip2 or Zstandard stream were taken for damage.

**Cause.** Only the magic of a data frame was known, and the decoders expect a stream after each stream.

**Fix.** `Packing` knows skippable frames and empty bzip2 streams, and runs a decoder for each stream, so that it
sees what follows. Zeros may only end the file. Zstandard's decoder reads ahead, so `ZstdFrame` gives it one frame.

**Test.** `ArchivesTest.streamsMayBeEmptyAndPadded`.

**Not done.** Cutting off trailing zeros first would not work: streams themselves end in zeros, and a broken download
may be filled with them.
