package org.evenmatch.analysis;

import java.util.stream.IntStream;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the keys of some changed records, and the ids of those that went, to the {@link
 * LookUpWork}s. The keys of stored blocks stay behind, as their members are at hand.
 *
 * <p>A stored block <em>covers</em> a key of its member if it owns its pairs before that key does.
 * The key then cannot give that member a pair with another member of the stored block.
 *
 * @param mayCover the stored blocks that are worth naming as covers
 */
public record ChangedKeyWork(
    SnapshotPart part,
    ChangeKind kind,
    BigKeys numbered,
    ChangeScope scope,
    boolean[] mayCover,
    int shards)
    implements Work<ChangedKeyWork.Summary> {
  /**
   * What it sent.
   *
   * @param postings the rows that its records will add to the table, or cancel there
   * @param members for each numbered key with a stored block, the records that have it
   */
  public record Summary(long sent, long postings, int[] members) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    Sender sender = new Sender(context);
    part.read(
        context,
        job.loadedFields(),
        chunk -> ChunkSlicer.prepare(context, preparer, chunk, sender::send));
    return new Summary(sender.output.sent(), sender.postings, sender.members);
  }

  private final class Sender {
    private final TableKeys tableKeys = new TableKeys(numbered, numbered.size());
    private final ShardRange range = new ShardRange(0, shards);
    private final RowSender output;

    private final int[] members = new int[mayCover.length];
    private long postings;

    Sender(TaskContext context) {
      output = new RowSender(context, shards);
    }

    void send(Column ids, PreparedChunk prepared) {
      Keys keys = prepared.keys();
      for (int row = 0; row < ids.rows(); row++) {
        if (kind == ChangeKind.WENT) {
          output.send(range, LookUpWork.forId(TableKeys.ofId(ids, row), ByteSlice.of(ids, row)));
        }
        send(keys, keys.rowStarts()[row], keys.rowStarts()[row + 1]);
      }
      postings += ids.rows() + keys.rowStarts()[ids.rows()];
    }

    private void send(Keys keys, int from, int to) {
      int first =
          IntStream.range(from, to)
              .map(key -> tableKeys.numberOf(keys, key))
              .filter(number -> number >= 0 && mayCover[number])
              .min()
              .orElse(LookUpWork.NO_COVER);
      for (int key = from; key < to; key++) {
        int number = tableKeys.numberOf(keys, key);
        if (scope.isStored(number)) {
          members[number]++;
        } else {
          int cover = number < 0 || first < number ? first : LookUpWork.NO_COVER;
          output.send(range, LookUpWork.forKey(tableKeys.of(keys, key), cover));
        }
      }
    }
  }
}
