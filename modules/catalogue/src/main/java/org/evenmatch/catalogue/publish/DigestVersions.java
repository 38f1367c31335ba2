package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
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
 * how much they change the counts of {@link ShapeSurvey}. A few rows of a segment are digested by
 * one of its holders.
 */
record DigestVersions(List<Versions> versions, ShardRange parts)
    implements Work<ShapeSurvey.Counts> {
  /** What reading one segment may hold. */
  private static final int SEGMENT_BYTES = 32 << 20;

  private static final int MOST_AT_ONCE = 8;

  /** The digests of more rows are no longer small beside their segment. */
  private static final int MOST_ASKED_ROWS = 1024;

  /** What one fan-out gives each holder to do, on average. */
  private static final long NANOS_PER_HOLDER = 30_000_000;

  private static final long NANOS_PER_QUESTION = 100_000;
  private static final long NANOS_PER_SEGMENT = 200_000;
  private static final long NANOS_PER_STORED_BYTE = 4;
  private static final long NANOS_PER_ROW = 10_000;

  /** Each id with its value to send, end to end, and the counts of lists. */
  record Digests(byte[] rows, Map<String, Long> lists) implements Packed {}

  /** Some rows of a piece's segment, or for null all its live ones. */
  record Versions(SnapshotPart.Piece piece, int @Nullable [] rows, boolean came)
      implements FileWork<Digests> {
    static Versions of(SegmentRows some, boolean came) {
      return new Versions(
          new SnapshotPart.Piece(some.segment(), some.rows().length, null), some.rows(), came);
    }

    @Override
    public FileRef file() {
      return piece.segment().file();
    }

    @Override
    public Digests run(FileSource files) {
      RecordChunk chunk =
          rows == null
              ? piece.read(files, _ -> true)
              : new SegmentRows(piece.segment(), rows).read(files, _ -> true);
      ObjIntConsumer<ByteWriter> digests = SnapshotDiff.digests(chunk);
      ByteWriter out = new ByteWriter();
      for (int row = 0; row < chunk.rows(); row++) {
        ByteWriter digest = new ByteWriter(64);
        digests.accept(digest, row);
        ByteWriter value = new ByteWriter(72);
        value.writeByte(came ? 1 : 0);
        ByteSlice.of(digest).write(value);
        ByteSlice.of(chunk.ids(), row).write(out);
        ByteSlice.of(value).write(out);
      }
      Map<String, Long> lists = new TreeMap<>();
      ShapeSurvey.count(chunk, came ? 1 : -1, lists);
      return new Digests(out.toArray(), lists);
    }

    @Override
    public Class<Digests> answerType() {
      return Digests.class;
    }

    private boolean suitsHolder() {
      return rows != null && rows.length <= MOST_ASKED_ROWS;
    }

    private long readingNanos() {
      return NANOS_PER_SEGMENT
          + NANOS_PER_STORED_BYTE * new SnapshotPart(List.of(piece)).bytes()
          + NANOS_PER_ROW * piece.rows();
    }
  }

  /** What each of some costs a task. It reads only as many as one of their holders has. */
  static ToLongFunction<Versions> costs(List<Versions> all) {
    double nodes = holdersOf(all);
    return each ->
        NANOS_PER_QUESTION
            + (long)
                (each.readingNanos()
                    * (each.suitsHolder() ? Math.max(1, each.file().holders().size()) / nodes : 1));
  }

  private static long holdersOf(List<Versions> all) {
    return Math.max(1, all.stream().flatMap(it -> it.file().holders().stream()).distinct().count());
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
    Consumer<Digests> send =
        digests -> {
          context.progress(0);
          for (ByteReader in = new ByteReader(digests.rows); in.hasMore(); ) {
            out.send(parts, new KeyedRow(ByteSlice.read(in), ByteSlice.read(in)));
          }
          digests.lists.forEach((field, count) -> lists.merge(field, count, Long::sum));
        };
    FileSource files = context.files();
    List<Versions> asked = versions.stream().filter(Versions::suitsHolder).toList();
    FileWork.Runner holders = FileWork.Runner.of(files);
    FileShares.runsOf(asked, Versions::readingNanos, NANOS_PER_HOLDER * holdersOf(asked))
        .forEach(some -> holders.runAll(some).forEach(send));
    int atOnce = Math.clamp(context.memory() / SEGMENT_BYTES, 1, MOST_AT_ONCE);
    versions.stream()
        .filter(each -> !each.suitsHolder())
        .gather(Gatherers.windowFixed(atOnce))
        .forEach(some -> Parallel.map(some, atOnce, each -> each.run(files)).forEach(send));
    return new ShapeSurvey.Counts(lists);
  }
}
