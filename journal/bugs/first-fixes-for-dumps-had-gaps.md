# The first fixes for dumps and sources had eleven faults

**Found by** an independent test of those fixes. The first four were caused by them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The same bad record blocked every night if rows had the export's date. | Its hash covered all values. | With an id, it covers the id, the cause and the values beyond ASCII. | `HoledDumpsTest` |
| After an upgrade, a usual reject blocked its source. | 0.6.0 noted only rejects without an id. I had made that an upgrade step. | A dump of an older release excuses slight flaws, such as a lone Latin-1 letter. | `HoledDumpsTest` |
| Joined DOS files stored a header as a record. | The inner end mark stayed before the header. | Marks before a row, and several at the end, are dropped. | `TableReaderTest` |
| `$15.00/yr (Bound)` lost `$1` and `(B`. | marc4j drops supposed escapes even without Chinese. | The mended text counts only if it has ideographs and no price. | `WholeOriginalsTest` |
| Loads that were answered 409 filled the metadata. | Staged batches passed the share, and closing them prompted no new measurement. | They count, and so does the number of uploads. | `LibraryShareTest` |
| A lossy MARCXML dump removed five records. | The new kinds of loss reported no flaw. | Each text that is left out is a habit. | `HoledDumpsTest` |
| A sector of 0xFF removed records in windows-1252 and UTF-16, and one of 0x1A in UTF-8. | Those bytes decode. | Their runs are flaws. | `HoledDumpsTest` |
| Padding to 512 bytes excused three zeroed sectors. | All runs below 2,048 were one habit. | The habit names a block size. | `HoledDumpsTest` |
| `page-*` under en_US let an older version win. | The check knew only the C locale's order. | Any step back to a shorter number is doubted. | `AmbiguousInputsTest` |
| `delete --source hal` made a source that took over records. | Deletions skipped the check. | A deletion starts no source. | `SourcePrefixesTest` |
| A wrong name that was undone doubled the library again. | Its empty batch kept the name known. | Such a batch does not count. | `CommandsIT` |

**Cost.** For a source's first dump after the upgrade, a hole of up to three undecodable bytes still passed, as in 0.6.0. A test of these mends lost 60 records that way, and [the excuse is gone](first-dump-after-the-upgrade-excuses-damage.md). Every dump stores a list of hashes, even an empty one, which tells it from an older dump.

A further test found two more that these fixes caused. The rest of a padded last block changed its size class from night to night, and was made no flaw, [wrongly](zeroed-tail-passes-for-padding.md) (`HoledDumpsTest.aWriterMayFillItsLastBlock`). A long row without an id had got another hash than in 0.6.0, and has the old one again unless it has undecodable bytes (`RejectedRecordTest`).
