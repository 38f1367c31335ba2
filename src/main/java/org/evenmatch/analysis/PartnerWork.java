package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Groups one shard's {@link Probes} into blocks, and tells each member who the others are. */
public record PartnerWork(int firstBucket, int endBucket, long groupBytes, Probes probes)
    implements Work<PartnerWork.Summary> {
  /**
   * What the shard had.
   *
   * @param alone the probes that found no partner, and so get no answer
   * @param small the blocks of 2 to {@link SizeClass#SMALL} members, most of which will shrink
   */
  public record Summary(Probes.Sum alone, Tally small) {}

  @Override
  public Summary run(TaskContext context) {
    Answerer answerer = new Answerer(context.output(probes.parts() * probes.each()));
    // A probe is shorter than the tables that group it.
    Groups groups = new Groups(context, groupBytes / 2, answerer::answer);
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      groups.read(context.input(0), bucket);
      context.progress(0);
    }
    return new Summary(answerer.alone, answerer.small);
  }

  private final class Answerer {
    private final TaskContext.PartitionWriter output;
    private final Grouping grouping = new Grouping();
    private final LongArrayList records = new LongArrayList();
    private final IntArrayList positions = new IntArrayList();
    private final ByteWriter members = new ByteWriter();
    private final ByteWriter answer = new ByteWriter();

    /** The sizes of the largest blocks so far, rising. */
    private final int[] largest = new int[Counts.LARGEST_KEPT];

    private Probes.Sum alone = Probes.Sum.ZERO;
    private Tally small = Tally.ZERO;

    Answerer(TaskContext.PartitionWriter output) {
      this.output = output;
    }

    void answer(List<ByteReader> chunks) {
      records.clear();
      positions.clear();
      grouping.of(
          chunks,
          (_, _, in, _) -> {
            records.add(in.readVar());
            positions.add(in.readVarInt());
          });
      for (int block = 0; block < grouping.blocks(); block++) {
        answer(block, grouping.size(block));
      }
    }

    private void answer(int block, int size) {
      // The largest blocks stay whole, as a preview shows them.
      boolean listed = !isAmongLargest(size) && size <= SizeClass.SMALL;
      if (size == 1 && listed) {
        int entry = grouping.entry(block, 0);
        alone =
            alone.plus(
                new Probes.Sum(1, Probes.digest(records.getLong(entry), positions.getInt(entry))));
        return;
      }
      if (size > 1 && size <= SizeClass.SMALL) {
        small = small.plus(new Tally(1, size, 0, Tally.pairsOf(size), 0));
      }
      members.truncate(0);
      for (int member = 0; listed && member < size; member++) {
        members.writeVar(records.getLong(grouping.entry(block, member)));
      }
      for (int member = 0; member < size; member++) {
        int entry = grouping.entry(block, member);
        answer.truncate(0);
        answer.writeVar(records.getLong(entry));
        answer.writeVar(positions.getInt(entry));
        answer.writeSized(members.array(), 0, members.size());
        output.write(probes.partitionOf(records.getLong(entry)), answer.array(), 0, answer.size());
      }
    }

    private boolean isAmongLargest(int size) {
      if (size <= largest[0]) {
        return false;
      }
      largest[0] = size;
      Arrays.sort(largest);
      return true;
    }
  }
}
