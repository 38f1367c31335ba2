package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TablePack;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Stores a span of the new layer of one of the {@link JobTables}, or of each, together with the
 * older layers that are due. Small tables share a file.
 */
public record SaveTablesWork(@Nullable RowSpan rows, @Nullable KeySpan keys)
    implements Work<SaveTablesWork.Summary> {
  /** A span of the rows, in which lie the records of a part. */
  public record RowSpan(
      LayerMerge merge,
      HashSpan span,
      SnapshotPart part,
      long firstVersion,
      @Nullable RowCode code) {}

  /** A span of the keys, whose new rows are some of the {@code shards}, and the task's input. */
  public record KeySpan(LayerMerge merge, ShardRange shards, int firstShard, int endShard) {}

  /** What it stored, and the postings that it got. */
  public record Summary(SortedTable rows, SortedTable keys, Checksum postings) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    FileSource files = context.files();
    TablePack pack = new TablePack(files, context.sink(), context.memory());
    Supplier<SortedTable> storedRows = () -> SortedTable.EMPTY;
    Supplier<SortedTable> storedKeys = storedRows;
    List<Checksum> received = new ArrayList<>();
    if (rows != null) {
      storedRows =
          pack.add(rows.merge.format(), rows.merge.read(files, rows.span, read(context, rows)));
    }
    if (keys != null) {
      storedKeys =
          pack.write(
              keys.merge.format(),
              table ->
                  IntStream.range(keys.firstShard, keys.endShard)
                      .forEach(shard -> received.add(write(context, keys, shard, table))));
    }
    pack.save();
    return new Summary(storedRows.get(), storedKeys.get(), Checksum.sum(received.stream()));
  }

  private static Checksum write(
      TaskContext context, KeySpan keys, int shard, SortedTableWriter table) {
    context.progress(0);
    try (KeyPostings.Receiver postings = new KeyPostings.Receiver(context, keys.shards, shard)) {
      if (keys.merge.rows() > 0 || postings.cancels()) {
        keys.merge
            .read(context.files(), keys.shards.span(shard), postings.sorted())
            .forEach(table::add);
      } else {
        postings.writeTo(table);
      }
      return postings.received();
    }
  }

  private static RowCursor read(TaskContext context, RowSpan rows) {
    JobSpec job = RunJob.uncounted(context);
    VersionRows code = new VersionRows(job);
    UnaryOperator<ByteSlice> stored =
        rows.code == null ? UnaryOperator.identity() : rows.code.encoder(context.files());
    RowReader reader = new RowReader(context, rows.part, Stream.empty());
    Iterator<SnapshotPart.Piece> pieces = rows.part.pieces().iterator();
    return new RowCursor() {
      private IntFunction<ByteSlice> values = _ -> ByteSlice.EMPTY;
      private long version = rows.firstVersion;
      private int row;
      private int end;

      @Override
      protected @Nullable KeyedRow fetch() {
        while (row == end) {
          if (!pieces.hasNext()) {
            return null;
          }
          SnapshotPart.Piece piece = pieces.next();
          BitSet live = reader.rowsExcept(piece.segment(), piece.dead());
          RecordChunk chunk = reader.read(piece.segment(), job.loadedFields(), live);
          values = code.of(chunk);
          row = 0;
          end = chunk.rows();
        }
        return KeyedRow.ofNumber(version++, stored.apply(values.apply(row++)));
      }
    };
  }
}
