package org.evenmatch.catalogue.publish;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Parallel;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends the digests of some versions that went or came to the parts of their ids, and returns by
 * how much they change the counts of {@link ShapeSurvey}.
 */
record DigestVersions(List<Versions> versions, ShardRange parts)
    implements Work<ShapeSurvey.Counts> {
  /** What reading one segment may hold. */
  private static final int SEGMENT_BYTES = 32 << 20;

  private static final int MOST_AT_ONCE = 8;

  private static final long NANOS_PER_SEGMENT = 300_000;
  private static final long NANOS_PER_STORED_BYTE = 4;
  private static final long NANOS_PER_ROW = 10_000;

  /** Some rows of a piece's segment, or for null all its live ones. */
  record Versions(SnapshotPart.Piece piece, int @Nullable [] rows, boolean came) {
    static Versions of(SegmentRows some, boolean came) {
      return new Versions(
          new SnapshotPart.Piece(some.segment(), some.rows().length, null), some.rows(), came);
    }

    long nanos() {
      return NANOS_PER_SEGMENT
          + NANOS_PER_STORED_BYTE * new SnapshotPart(List.of(piece)).bytes()
          + NANOS_PER_ROW * piece.rows();
    }

    private RecordChunk read(FileSource files) {
      return rows == null
          ? piece.read(files, _ -> true)
          : new SegmentRows(piece.segment(), rows).read(files, _ -> true);
    }
  }

  /** Takes the rows of one record. Null if there are none, or if it has come back as it went. */
  static RecordChange.@Nullable Content take(RowCursor digests, KeyedRow id) {
    ByteSlice before = ByteSlice.EMPTY;
    ByteSlice after = ByteSlice.EMPTY;
    for (KeyedRow row = digests.takeAt(id); row != null; row = digests.takeAt(id)) {
      ByteReader in = row.value().reader();
      if (in.readByte() == 0) {
        before = ByteSlice.read(in);
      } else {
        after = ByteSlice.read(in);
      }
    }
    RecordChange.Content content = new RecordChange.Content(before, after);
    return content.differs() ? content : null;
  }

  @Override
  public ShapeSurvey.Counts run(TaskContext context) {
    RowSender out = new RowSender(context, parts.end());
    Map<String, Long> lists = new TreeMap<>();
    FileSource files = context.files();
    int atOnce = Math.clamp(context.memory() / SEGMENT_BYTES, 1, MOST_AT_ONCE);
    for (List<Versions> some : versions.stream().gather(Gatherers.windowFixed(atOnce)).toList()) {
      context.progress(0);
      Iterator<RecordChunk> chunks =
          Parallel.map(some, atOnce, each -> each.read(files)).iterator();
      for (Versions each : some) {
        RecordChunk chunk = chunks.next();
        send(chunk, each.came, out);
        ShapeSurvey.count(chunk, each.came ? 1 : -1, lists);
      }
    }
    return new ShapeSurvey.Counts(lists);
  }

  private void send(RecordChunk chunk, boolean came, RowSender out) {
    ObjIntConsumer<ByteWriter> digests = SnapshotDiff.digests(chunk);
    for (int row = 0; row < chunk.rows(); row++) {
      ByteWriter digest = new ByteWriter(64);
      digests.accept(digest, row);
      ByteWriter value = new ByteWriter(72);
      value.writeByte(came ? 1 : 0);
      ByteSlice.of(digest).write(value);
      out.send(parts, new KeyedRow(ByteSlice.of(chunk.ids(), row), ByteSlice.of(value)));
    }
  }
}
