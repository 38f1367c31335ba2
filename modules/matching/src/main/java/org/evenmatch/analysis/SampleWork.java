package org.evenmatch.analysis;

import java.util.List;
import java.util.function.ObjIntConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Preparer;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Draws one in {@code rate} of a part's records by a hash of their ids, so that their order does
 * not matter, and reports the keys that it drew more than once.
 *
 * @param codePieces how many of the part's pieces also give a {@link CodeSample}
 */
public record SampleWork(SnapshotPart part, int rate, int codePieces)
    implements Work<SampleWork.Repeats> {
  private static final int MOST_REPORTED = 256;

  /** A few records with very many keys must not fill the sample. */
  private static final int MOST_KEYS_PER_RECORD = 64;

  private static final int MOST_KEYS = 1 << 18;

  /** Keys with the times that each was drawn, commonest first, and any sample for the code. */
  public record Repeats(byte[] encoded, List<CodeSample> code) implements Packed {
    public void forEach(ObjIntConsumer<Key> keys) {
      for (ByteReader in = new ByteReader(encoded); in.hasMore(); ) {
        keys.accept(new Key(in.readLong(), in.readLong()), in.readVarInt());
      }
    }
  }

  @Override
  public Repeats run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    KeyTable drawn = new KeyTable();
    drawn.reset(part.rows() / rate);
    part.draw(
        context,
        job.loadedFields(),
        rate,
        chunk ->
            ChunkSlicer.sample(
                context, preparer, chunk, (_, prepared) -> count(prepared.keys(), drawn)));
    return new Repeats(
        repeats(drawn),
        codePieces == 0
            ? List.of()
            : List.of(CodeSample.of(context, RunJob.of(context), part, codePieces)));
  }

  private static void count(Keys keys, KeyTable drawn) {
    int[] starts = keys.rowStarts();
    for (int row = 0; row + 1 < starts.length; row++) {
      int end = Math.min(starts[row + 1], starts[row] + MOST_KEYS_PER_RECORD);
      for (int key = starts[row]; key < end; key++) {
        if (drawn.size() >= MOST_KEYS) {
          drawn.keepCommonest(MOST_KEYS / 8);
        }
        drawn.add(keys.high()[key], keys.low()[key]);
      }
    }
  }

  private static byte[] repeats(KeyTable drawn) {
    drawn.keepCommonest(MOST_REPORTED);
    ByteWriter out = new ByteWriter();
    for (int key = 0; key < drawn.size(); key++) {
      out.writeLong(drawn.high(key));
      out.writeLong(drawn.low(key));
      out.writeVar(drawn.count(key));
    }
    return out.toArray();
  }
}
