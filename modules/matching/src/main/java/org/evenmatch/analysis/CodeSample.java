package org.evenmatch.analysis;

import java.util.stream.IntStream;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.analysis.code.PairCode;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.References;
import org.evenmatch.analysis.code.RowTexts;
import org.evenmatch.analysis.code.SymbolCounts;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/**
 * What the {@link EntryCode} needs to know of some records.
 *
 * @param keys packed {@link SymbolCounts}
 * @param small the same for {@link SmallBodies}
 * @param large packed {@link PairCode.Counts} for {@link LargeBodies}
 * @param references packed {@link References}
 */
public record CodeSample(
    byte[] keys,
    byte[] small,
    byte[] large,
    byte[] references,
    long records,
    long keyCount,
    long textBytes) {
  private static final int ROWS_PER_PIECE = 1024;
  private static final int MOST_KEYS_PER_RECORD = 16;

  /** A long text would outweigh many others. */
  private static final int MOST_BYTES_PER_RECORD = 2048;

  private static final int RECORDS_PER_PIECE = 250_000;
  private static final int LEAST_PIECES = 4;
  private static final int MOST_PIECES = 16;

  /** How many pieces one of a snapshot's parts samples. On a large cluster, most sample none. */
  public static int pieces(long records, int part, int parts) {
    long all = Math.clamp(records / RECORDS_PER_PIECE, LEAST_PIECES, MOST_PIECES);
    return (int) (all * (part + 1) / parts - all * part / parts);
  }

  /** Samples so many of a part's pieces, which are evenly spaced. */
  static CodeSample of(TaskContext context, JobSpec job, SnapshotPart part, int pieces) {
    int count = Math.min(pieces, part.pieces().size());
    SnapshotPart chosen =
        new SnapshotPart(
            IntStream.range(0, count)
                .mapToObj(piece -> part.pieces().get(piece * part.pieces().size() / count))
                .toList());
    Preparer preparer = new Preparer(job);
    Counter counter = new Counter(job);
    chosen.read(
        context,
        job.loadedFields(),
        chunk -> ChunkSlicer.sample(context, preparer, draw(chunk), counter::add));
    return counter.finish();
  }

  private static RecordChunk draw(RecordChunk chunk) {
    int count = Math.min(chunk.rows(), ROWS_PER_PIECE);
    return Chunks.select(
        chunk, IntStream.range(0, count).map(row -> row * chunk.rows() / count).toArray());
  }

  /** Counts the texts of prepared records. */
  static final class Counter {
    private final SymbolCounts keys = new SymbolCounts();
    private final SymbolCounts small = new SymbolCounts();
    private final PairCode.Counts large = new PairCode.Counts();
    private final References references = new References();
    private final RowTexts texts = new RowTexts();
    private final ByteWriter body = new ByteWriter();
    private final KeyPrefixes prefixes;
    private long records;
    private long keyCount;
    private long textBytes;

    Counter(JobSpec job) {
      prefixes = new KeyPrefixes(job);
    }

    void add(Column ids, PreparedChunk prepared) {
      Column[] fields = prepared.compared();
      references.add(fields, ids.rows());
      texts.take(fields, references.choose(fields.length), 0, ids.rows());
      Keys all = prepared.keys();
      int[] textStarts = all.texts().starts();
      for (int row = 0; row < ids.rows(); row++) {
        int first = all.rowStarts()[row];
        boolean isPrefixed =
            first < all.rowStarts()[row + 1] && prefixes.read(all, first, fields, row) > 0;
        BodyCodec.text(ids, fields, row, isPrefixed ? prefixes : null, body);
        int size = Math.min(body.size(), MOST_BYTES_PER_RECORD);
        // Counting is slow, and of use only if the records turn out to be small.
        boolean seemsSmall = textBytes <= 2 * EntryCode.LARGE_RECORD * records;
        small.add(body.array(), PrefixCode.TEXT, seemsSmall ? size : PrefixCode.TEXT);
        int start = texts.start(row);
        large.add(texts.array(), start, Math.min(texts.end(row), start + MOST_BYTES_PER_RECORD));
        int end = Math.min(all.rowStarts()[row + 1], all.rowStarts()[row] + MOST_KEYS_PER_RECORD);
        records++;
        keyCount += end - first;
        textBytes += size - PrefixCode.TEXT;
        for (int key = all.rowStarts()[row]; key < end; key++) {
          int text = all.textNumbers()[key];
          if (KeyCodec.isCodable(all.texts(), text)) {
            keys.add(all.texts().bytes(), textStarts[text], textStarts[text + 1]);
          }
        }
      }
    }

    CodeSample finish() {
      return new CodeSample(
          keys.pack(), small.pack(), large.pack(), references.pack(), records, keyCount, textBytes);
    }
  }
}
