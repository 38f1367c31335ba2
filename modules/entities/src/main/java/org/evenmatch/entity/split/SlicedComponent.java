package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;

/**
 * A small component whose records are too long to hold at once. They lie in scratch space, and are
 * scored two slices at a time.
 */
final class SlicedComponent {
  /**
   * All pairs, by left and then right member.
   *
   * @param shareKey the pairs whose records do
   */
  record Scored(double[] scores, BitSet shareKey) {}

  private final TaskContext context;
  private final long sliceBytes;
  private final int size;
  private final TaskContext.Scratch slices;
  private final RecordWriter out;

  /** The first member of each slice. */
  private final IntArrayList starts = IntArrayList.of(0);

  private int added;
  private long openBytes;
  private long longestSlice;

  SlicedComponent(TaskContext context, int size, long sliceBytes) {
    this.context = context;
    this.size = size;
    this.sliceBytes = sliceBytes;
    this.slices = context.scratch(size);
    this.out = new RecordWriter(slices);
  }

  /** A pair's place among those of so many members. */
  static int pair(int size, int one, int other) {
    return one * (2 * size - one - 3) / 2 + other - 1;
  }

  /** Takes the next member's record, as {@link ComparedRecords#write} wrote it. */
  void add(byte[] bytes, int offset, int length) {
    if (openBytes > 0 && openBytes + length > sliceBytes) {
      starts.add(added);
      openBytes = 0;
    }
    out.bytes.write(bytes, offset, length);
    out.send(starts.size() - 1);
    added++;
    openBytes += length;
    longestSlice = Math.max(longestSlice, openBytes);
  }

  /** Call it once, after the last record. */
  Scored score(EntityJob job, Scorer scorer) {
    // Two slices, in builders that have grown, as columns, and as the scorer decodes them.
    context.needs(12 * longestSlice);
    starts.add(size);
    Scored scored = new Scored(new double[size * (size - 1) / 2], new BitSet());
    ComparedRecords records = new ComparedRecords(job.spec().model());
    try (slices) {
      for (int first = 0; first < starts.size() - 1; first++) {
        for (int second = first; second < starts.size() - 1; second++) {
          records.clear();
          read(first, records);
          if (second != first) {
            read(second, records);
          }
          score(job, scorer, records, first, second, scored);
        }
      }
    }
    return scored;
  }

  private void read(int slice, ComparedRecords records) {
    RecordWriter.readEach(slices, slice, records::add);
  }

  private void score(
      EntityJob job, Scorer scorer, ComparedRecords records, int first, int second, Scored scored) {
    Column[] fields = records.fields();
    int rows = records.size();
    int secondRow = rows - (starts.getInt(second + 1) - starts.getInt(second));
    int[] left = new int[rows];
    int[] right = new int[rows];
    long[] outcomes = new long[rows];
    for (int one = 0; one < starts.getInt(first + 1) - starts.getInt(first); one++) {
      Waits.checkInterrupt();
      int count = 0;
      for (int other = Math.max(one + 1, secondRow); other < rows; other++, count++) {
        left[count] = one;
        right[count] = other;
      }
      scorer.scorePairs(fields, left, right, count, outcomes);
      for (int i = 0; i < count; i++) {
        int pair =
            pair(size, starts.getInt(first) + one, starts.getInt(second) + right[i] - secondRow);
        scored.scores()[pair] = job.outcomes().score(outcomes[i]);
        scored.shareKey().set(pair, records.shareKey(one, right[i]));
      }
    }
  }
}
