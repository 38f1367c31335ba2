package org.evenmatch.dataset.diff;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Cancels the equal versions in some partitions of {@link HashVersions}, and sends the place of
 * each other version back to the partition of its task.
 */
record JoinVersions(int firstPartition, int endPartition, int tasks)
    implements Work<JoinVersions.Counts> {
  /** The heap that an entry takes while the arrays grow. */
  static final int ENTRY_BYTES = 128;

  /**
   * What a join found.
   *
   * @param changed the ids that have a version which went or came
   */
  record Counts(long entries, long went, long came, long changed) implements Packed {
    static final Counts ZERO = new Counts(0, 0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(
          entries + other.entries, went + other.went, came + other.came, changed + other.changed);
    }
  }

  @Override
  public Counts run(TaskContext context) {
    TaskContext.Partitions input = context.input(0);
    TaskContext.PartitionWriter output = context.output(tasks);
    Counts counts = Counts.ZERO;
    for (int partition = firstPartition; partition < endPartition; partition++) {
      context.progress(0);
      Versions versions = new Versions();
      input.read(partition, versions::add);
      counts = counts.plus(versions.sendUnequal(output));
    }
    return counts;
  }

  private static final class Versions {
    private static final int DIGEST = DiffFields.DIGEST_BYTES;

    private final LongArrayList ids = new LongArrayList();
    private final ByteWriter digests = new ByteWriter();
    private final IntArrayList tasks = new IntArrayList();
    private final LongArrayList places = new LongArrayList();

    void add(ByteReader in) {
      while (in.hasMore()) {
        ids.add(in.readLong());
        digests.write(in.array(), in.position(), DIGEST);
        in.skip(DIGEST);
        tasks.add(in.readVarInt());
        places.add(in.readVar());
      }
    }

    Counts sendUnequal(TaskContext.PartitionWriter output) {
      int[] order = new int[ids.size()];
      Arrays.setAll(order, i -> i);
      LongArrays.radixSortIndirect(order, ids.elements(), 0, order.length, false);
      ByteWriter answer = new ByteWriter();
      long went = 0;
      long came = 0;
      long changed = 0;
      for (int first = 0, end = 1; first < order.length; first = end++) {
        while (end < order.length && ids.getLong(order[end]) == ids.getLong(order[first])) {
          end++;
        }
        // The digest covers the id, so ids with one hash only share a run.
        IntArrays.quickSort(order, first, end, this::compareDigests);
        int[] bySide = new int[2];
        for (int at = first; at < end; at++) {
          if (at + 1 < end && compareDigests(order[at], order[at + 1]) == 0) {
            at++;
            continue;
          }
          long place = places.getLong(order[at]);
          bySide[HashVersions.isAfter(place) ? 1 : 0]++;
          answer.truncate(0);
          answer.writeVar(place);
          output.write(tasks.getInt(order[at]), answer.array(), 0, answer.size());
        }
        went += bySide[0];
        came += bySide[1];
        changed += Math.max(bySide[0], bySide[1]);
      }
      return new Counts(order.length, went, came, changed);
    }

    private int compareDigests(int one, int other) {
      byte[] all = digests.array();
      return Arrays.compare(
          all, one * DIGEST, (one + 1) * DIGEST, all, other * DIGEST, (other + 1) * DIGEST);
    }
  }
}
