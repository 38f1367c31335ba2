# Lessons: reading tables, JSON and Parquet

## Stray quotes

Rows between two stray quotes can have the same bytes as one quoted value. Each rule about what a row looks like either hid rows or refused a sound file, and so needed another rule. The series ended with [a stated contract](../../stray-quotes.md): the reader refuses the doubtful cases that it sees, and the user can name the dialect.

Entries:
[long-note-refuses-valid-csv](../long-note-refuses-valid-csv.md),
[one-odd-row-lets-quotes-hide-1000](../one-odd-row-lets-quotes-hide-1000.md),
[padded-cells-let-quotes-hide-rows](../padded-cells-let-quotes-hide-rows.md),
[rows-ending-in-commas-are-hidden](../rows-ending-in-commas-are-hidden.md),
[space-cells-hide-rows](../space-cells-hide-rows.md),
[spark-tsv-hides-rows-again](../spark-tsv-hides-rows-again.md),
[stray-quotes-join-csv-rows](../stray-quotes-join-csv-rows.md),
[tsv-value-split-into-records](../tsv-value-split-into-records.md),
[valid-multiline-csv-refused](../valid-multiline-csv-refused.md).

## Values that look like ids, headers or names

Records with one id replace each other, so a wrong id loses data without a message. The readers refuse an id that cannot be the intended one, and a row that could be either a header or a record. The Java library had the same faults again, until its values went through the same checks as a file's.

Entries:
[dotted-key-merges-with-nested](../dotted-key-merges-with-nested.md),
[error-marks-pass-as-ids](../error-marks-pass-as-ids.md),
[field-name-limit-counts-halves](../field-name-limit-counts-halves.md),
[half-character-takes-next-row](../half-character-takes-next-row.md),
[joined-header-becomes-record](../joined-header-becomes-record.md),
[library-add-merges-invalid-ids](../library-add-merges-invalid-ids.md),
[library-add-nan-is-a-value](../library-add-nan-is-a-value.md),
[library-add-refuses-long-cyrillic](../library-add-refuses-long-cyrillic.md),
[library-add-shifts-jdbc-dates](../library-add-shifts-jdbc-dates.md),
[library-add-takes-rounded-floats](../library-add-takes-rounded-floats.md),
[rounded-ids-replace-each-other](../rounded-ids-replace-each-other.md),
[row-runs-into-a-second-header](../row-runs-into-a-second-header.md),
[row-without-id-becomes-header](../row-without-id-becomes-header.md),
[spark-intervals-load-as-integers](../spark-intervals-load-as-integers.md),
[table-without-line-ends-loads-as-a-header](../table-without-line-ends-loads-as-a-header.md).

## Damaged and unusual containers

Libraries for zip, tar and Parquet often return part of a damaged or joined file without an error. The readers therefore check that the container's structure accounts for its bytes. A stricter check can refuse sound files, so try it on the output of real writers.

Entries:
[damaged-parquet-page-reads-next-column](../damaged-parquet-page-reads-next-column.md),
[damaged-tar-header-cuts-file](../damaged-tar-header-cuts-file.md),
[damaged-zip-directory-drops-files](../damaged-zip-directory-drops-files.md),
[encoded-part-loads-as-text](../encoded-part-loads-as-text.md),
[fastparquet-empty-table-refused](../fastparquet-empty-table-refused.md),
[joined-parquet-loses-records](../joined-parquet-loses-records.md),
[joined-zips-lose-first](../joined-zips-lose-first.md),
[large-parquet-page-refused](../large-parquet-page-refused.md),
[packed-files-refused](../packed-files-refused.md),
[parquet-error-varies](../parquet-error-varies.md),
[parquet-statistics-look-joined](../parquet-statistics-look-joined.md),
[stricter-readers-refuse-sound-files](../stricter-readers-refuse-sound-files.md),
[tar-name-fills-the-heap](../tar-name-fills-the-heap.md),
[well-packed-start-refused](../well-packed-start-refused.md),
[xml-prefixes-pile-up-and-stall-the-node](../xml-prefixes-pile-up-and-stall-the-node.md).

## Folders and names

Paths were trusted to say which files hold data, which source they belong to, and what type a value has. Only known markers and extensions are now left out, and any other doubt refuses the batch. [A later entry](../../folders-and-their-names.md) states what a folder's names may decide.

Entries:
[bundle-renames-source](../bundle-renames-source.md),
[dotted-archives-share-a-source](../dotted-archives-share-a-source.md),
[folder-with-latin1-name-refused](../folder-with-latin1-name-refused.md),
[folders-leave-out-data-files](../folders-leave-out-data-files.md),
[partition-tables-share-a-key](../partition-tables-share-a-key.md),
[partition-values-stay-text](../partition-values-stay-text.md),
[removed-parts-are-loaded](../removed-parts-are-loaded.md),
[spark-json-folder-refused](../spark-json-folder-refused.md),
[undecodable-names-merge-sources](../undecodable-names-merge-sources.md),
[unfinished-folder-stops-all-sources](../unfinished-folder-stops-all-sources.md),
[unfinished-spark-folder-loads](../unfinished-spark-folder-loads.md),
[hadoop-lz4-pages-misread](../hadoop-lz4-pages-misread.md),
[unfinished-bucket-folder-loads](../unfinished-bucket-folder-loads.md),
[spark-legacy-dates-shift](../spark-legacy-dates-shift.md),
[encoding-names-mean-other-tables](../encoding-names-mean-other-tables.md),
[table-named-like-markdown-vanishes](../table-named-like-markdown-vanishes.md),
[iceberg-files-load-deleted-rows](../iceberg-files-load-deleted-rows.md).
