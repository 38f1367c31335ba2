# Partitions that were not named in UTF-8 became one value

**Found by** an independent test of archives.

**How it showed.** In a zip with a Windows code page, `city=Münster/` and `city=Mönster/` both gave `M`, U+FFFD and `nster`, with exit 0. Tar files and escapes such as `%FC` had the same fault.

**Cause.** Paths are decoded with replacement, which is harmless until a name becomes a value.

**Fix.** `HivePartitions.of`, which every path passes, refuses such a partition. Other names may stay in any code page.

**Test.** `ArchiveEntriesTest.aPartitionThatIsNotUtf8IsRefused`.

**Cost.** The tar library replaces bytes by `?`, so a partition in a tar with a real, unescaped `?` is refused too. So is one with a real, unescaped U+FFFD.
