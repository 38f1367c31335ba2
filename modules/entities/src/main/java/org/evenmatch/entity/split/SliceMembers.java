package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Cuts the records of one owner's open large components into slices, a partition each, for {@link
 * UnkeyedConflicts}. Records with a common key go together, so that two such slices need no
 * scoring. Its inputs are the member tables and the records.
 *
 * @param finished the decision {@link SplitSparse#COMPONENTS}
 */
record SliceMembers(int owner, SortMembers.Layout layout, String finished)
    implements Work<SliceMembers.Slices> {
  /** Fixed, as a repeat on another worker must cut alike. */
  private static final int SLICE_ROWS = 2048;

  private static final int SLICE_BYTES = 1 << 20;

  /** Common keys are found among so many records, and so many keys of each. */
  private static final int SAMPLED_RECORDS = 4096;

  private static final int SAMPLED_KEYS = 64;

  /** A common key has at least one in so many records, and an eighth of a slice. */
  private static final int RAREST = 1024;

  private static final int NO_KEY = 0;
  private static final int KEYS = 1024;

  /**
   * The slices, by component.
   *
   * @param components each one's component, as the number of its first member
   * @param keys a number for the key that all its records have, or 0
   */
  record Slices(int[] components, int[] keys) {
    int count() {
      return components.length;
    }

    /** Whether two slices, or one with itself, may have connected records that share no key. */
    boolean needScoring(int one, Slices others, int other) {
      return components[one] == others.components[other]
          && (keys[one] == NO_KEY || keys[one] != others.keys[other]);
    }

    Slices between(int first, int end) {
      return new Slices(
          Arrays.copyOfRange(components, first, end), Arrays.copyOfRange(keys, first, end));
    }
  }

  @Override
  public Slices run(TaskContext context) {
    ComponentMembers members = ComponentMembers.readWithoutIds(context.input(0), layout.kept(true));
    int[] starts = members.starts();
    LongPredicate isOpen = SplitSparse.isOpen(context, finished);
    ComparedRecords scratch = new ComparedRecords(EntityJob.of(context).spec().model());
    // Across sources, a common key does not tell that the result has all pairs of two slices.
    Long2IntOpenHashMap ranks =
        EntityJob.of(context).spec().acrossSources()
            ? new Long2IntOpenHashMap()
            : commonKeys(context, starts[starts.length - 1], scratch);
    ByteWriter numbered = new ByteWriter();
    LongSet groups = new LongOpenHashSet();
    long[] bytes = new long[1];
    Cutter cutter = new Cutter();
    try (SortedRecords sorted = new SortedRecords(context)) {
      SendRecords.read(
          context.input(1),
          SendRecords.partition(owner, true),
          (member, in) -> {
            int component = members.componentOf((int) member);
            if (!isOpen.test(LargeMembers.key(owner, starts[component]))) {
              return;
            }
            numbered.truncate(0);
            numbered.writeVar(member);
            numbered.write(in.array(), in.position(), in.end() - in.position());
            int key =
                LongStream.of(keysOf(in, scratch))
                    .mapToInt(ranks::get)
                    .filter(rank -> rank != NO_KEY)
                    .min()
                    .orElse(NO_KEY);
            long group = (long) component * KEYS + key;
            groups.add(group);
            bytes[0] += numbered.size();
            sorted.add(group << Integer.SIZE | member, numbered.array(), 0, numbered.size());
          });
      // Any two slices in a row hold over SLICE_BYTES, unless the first ended for another reason.
      long most =
          groups.size() + starts[starts.length - 1] / SLICE_ROWS + 2 * bytes[0] / SLICE_BYTES;
      TaskContext.PartitionWriter out = context.output(Math.toIntExact(most + 1));
      sorted.forEach(
          (key, in) -> {
            int length = in.end() - in.position();
            out.write(cutter.add(key >>> Integer.SIZE, length), in.array(), in.position(), length);
          });
    }
    return new Slices(
        cutter.groups.longStream().mapToInt(group -> starts[(int) (group / KEYS)]).toArray(),
        cutter.groups.longStream().mapToInt(group -> (int) (group % KEYS)).toArray());
  }

  /** Numbers the common keys from 1, the most common first. */
  private Long2IntOpenHashMap commonKeys(
      TaskContext context, int members, ComparedRecords scratch) {
    int step = Math.ceilDiv(members, SAMPLED_RECORDS);
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    SendRecords.read(
        context.input(1),
        SendRecords.partition(owner, true),
        (member, in) -> {
          if (member % step == 0) {
            LongStream.of(keysOf(in, scratch))
                .limit(SAMPLED_KEYS)
                .forEach(key -> counts.addTo(key, 1));
          }
        });
    int least = Math.max(SLICE_ROWS / 8, members / RAREST) / step;
    Long2IntOpenHashMap ranks = new Long2IntOpenHashMap();
    counts
        .keySet()
        .longStream()
        .filter(key -> counts.get(key) >= least)
        .sorted()
        .boxed()
        .sorted(Comparator.comparingInt(key -> -counts.get((long) key)))
        .limit(KEYS - 1)
        .forEachOrdered(key -> ranks.put((long) key, ranks.size() + 1));
    return ranks;
  }

  private static long[] keysOf(ByteReader record, ComparedRecords scratch) {
    scratch.clear();
    scratch.add(record);
    return scratch.keys(0);
  }

  /** Gives sorted records their slices. */
  private static final class Cutter {
    /** Each slice's component and key. */
    private final LongArrayList groups = new LongArrayList();

    private int rows;
    private long bytes;

    int add(long group, int length) {
      if (groups.isEmpty()
          || group != groups.getLong(groups.size() - 1)
          || rows == SLICE_ROWS
          || bytes + length > SLICE_BYTES) {
        groups.add(group);
        rows = 0;
        bytes = 0;
      }
      rows++;
      bytes += length;
      return groups.size() - 1;
    }
  }
}
