package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.record.Column;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;

/**
 * The members of the components whose stored pairs are read, by {@link IdView#abridged abridged}
 * id. A member's key is its owner and its number there, so the keys of one component rise with the
 * ids. A component's key is that of its first member.
 */
final class LargeMembers {
  static final int ABSENT = -1;

  /** What a member takes beside its id, in tables that have grown. */
  private static final int MEMBER_BYTES = 64;

  private final Dictionary ids = new Dictionary(1024);
  private final LongArrayList components = new LongArrayList();
  private final IntArrayList offsets = new IntArrayList();
  private long heapBytes;

  /** For each member of a section its component's key and its own; {@link #ABSENT} for others. */
  record InSection(long[] components, long[] keys) {}

  static long key(int owner, int number) {
    return (long) owner << Integer.SIZE | number;
  }

  static int owner(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  static int number(long key) {
    return (int) key;
  }

  /** Writes the member that is so many after its component's first. */
  static void write(IdView id, long component, int offset, ByteWriter out) {
    id.abridged().write(out);
    out.writeVar(component);
    out.writeVar(offset);
  }

  /** Reads the wanted components' members from the first input. One may come several times. */
  static LargeMembers read(TaskContext context, int partition, LongPredicate wanted) {
    LargeMembers members = new LargeMembers();
    IdView id = new IdView();
    RecordWriter.readEach(
        context.input(0),
        partition,
        in -> {
          id.read(in);
          long component = in.readVar();
          int offset = in.readVarInt();
          if (wanted.test(component) && id.addTo(members.ids) == members.offsets.size()) {
            members.components.add(component);
            members.offsets.add(offset);
            members.heapBytes += MEMBER_BYTES + 2L * id.length;
            context.needs(members.heapBytes);
          }
        });
    return members;
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  /** Writes the member with this abridged id, if there is one. */
  boolean copy(IdView id, ByteWriter out) {
    int found = id.findIn(ids);
    if (found != ABSENT) {
      write(id, components.getLong(found), offsets.getInt(found), out);
    }
    return found != ABSENT;
  }

  InSection in(ResultFile.Section section) {
    Column column = section.ids();
    InSection members = new InSection(new long[column.rows()], new long[column.rows()]);
    IdView id = new IdView();
    for (int row = 0; row < column.rows(); row++) {
      int found = id.set(column, row).abridged().findIn(ids);
      members.components()[row] = found == ABSENT ? ABSENT : components.getLong(found);
      members.keys()[row] =
          found == ABSENT ? ABSENT : components.getLong(found) + offsets.getInt(found);
    }
    return members;
  }
}
