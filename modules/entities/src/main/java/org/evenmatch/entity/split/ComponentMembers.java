package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.job.EntityRules;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.task.TaskContext;

/**
 * The members of some components, end to end and each component's in id order.
 *
 * @param sources {@link RecordView#NO_SOURCE} unless the job has {@code one_per_source}
 * @param marks those of the members that have any
 * @param starts component c has the members {@code starts[c]} up to {@code starts[c + 1]}
 */
public record ComponentMembers(
    Column ids, int[] sources, Int2ObjectMap<int[]> marks, int[] starts) {
  public static boolean isLarge(int members) {
    return members > EntityRules.MAX_FULLY_SCORED;
  }

  public static boolean repeatsSource(IntStream sources) {
    IntSet seen = new IntOpenHashSet();
    return sources.anyMatch(source -> source != RecordView.NO_SOURCE && !seen.add(source));
  }

  static void write(IdView id, int source, int[] marks, boolean startsComponent, ByteWriter out) {
    id.write(out);
    out.writeVar(source);
    Marks.write(marks, out);
    out.writeByte(startsComponent ? 1 : 0);
  }

  static ComponentMembers read(TaskContext.Partitions input, int partition) {
    return read(input, partition, true);
  }

  /** Their {@code ids} have no rows. */
  static ComponentMembers readWithoutIds(TaskContext.Partitions input, int partition) {
    return read(input, partition, false);
  }

  private static ComponentMembers read(
      TaskContext.Partitions input, int partition, boolean withIds) {
    ColumnBuilder ids = new ColumnBuilder();
    IntArrayList sources = new IntArrayList();
    IntArrayList starts = new IntArrayList();
    Int2ObjectMap<int[]> marks = new Int2ObjectOpenHashMap<>();
    IdView id = new IdView();
    RecordWriter.readEach(
        input,
        partition,
        in -> {
          id.read(in);
          int member = sources.size();
          sources.add(in.readVarInt());
          Marks.read(in, member, marks);
          if (in.readByte() == 1) {
            starts.add(member);
          }
          if (withIds) {
            ids.add(id.bytes, id.start, id.length);
            ids.endRow();
          }
        });
    starts.add(sources.size());
    return new ComponentMembers(ids.build(), sources.toIntArray(), marks, starts.toIntArray());
  }

  int size() {
    return sources.length;
  }

  int components() {
    return starts.length - 1;
  }

  /** The marks within one component, by its members counted from its start. */
  Int2ObjectMap<int[]> marksIn(int component) {
    Int2ObjectMap<int[]> own = new Int2ObjectOpenHashMap<>(0);
    for (int member = starts[component]; member < starts[component + 1]; member++) {
      if (marks.containsKey(member)) {
        own.put(member - starts[component], marks.get(member));
      }
    }
    return own;
  }

  int componentOf(int member) {
    int found = Arrays.binarySearch(starts, member);
    return found < 0 ? -found - 2 : found;
  }
}
