package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** One record for each of an owner's {@link ConflictClasses}. If they are too many, they spill. */
final class ClassRecords implements AutoCloseable {
  /** A held record's entries in lists that grow by copying. */
  private static final int ROW_BYTES = 16;

  private static final int BATCH_BYTES = 256 << 10;

  private final TaskContext context;
  private final int members;

  /** All records or, once they have spilled, those in hand. */
  private ComparedRecords held;

  private @Nullable SpilledRecords spilled;
  private boolean outgrown;
  private int size;
  private long bytes;
  private long keyCount;

  /** Starts without records, for an owner of so many members. */
  ClassRecords(TaskContext context, int members) {
    this.context = context;
    this.members = members;
    held = empty();
  }

  /** What these classes take, with the index of their keys, if they stay on the heap. */
  static long heapBytes(ComparedRecords records) {
    return records.heapBytes()
        + (long) (OwnerMemory.CLASS_BYTES + ROW_BYTES) * records.size()
        + (long) RowsByKey.KEY_BYTES * records.keyCount();
  }

  /**
   * Numbers the records in their order.
   *
   * @param source may be asked twice, and gives the same each time
   * @param room what the members and these records may take together without a spill
   */
  void read(Consumer<Consumer<ByteReader>> source, long room) {
    source.accept(record -> add(record, room));
    keyCount = held.keyCount();
    if (outgrown) {
      OwnerMemory.reserve(context, members, heapBytes());
      SpilledRecords pages = new SpilledRecords(context, bytes);
      spilled = pages;
      source.accept(
          record -> {
            pages.add(record);
            held.clear();
            held.add(record);
            keyCount += held.keyCount();
          });
    }
  }

  private void add(ByteReader record, long room) {
    size++;
    bytes += record.end() - record.position();
    if (!outgrown) {
      held.add(record);
      long needed = heapBytes(held);
      outgrown = OwnerMemory.bytes(members, needed) > room || !OwnerMemory.fits(members, needed);
      if (outgrown) {
        held = empty();
      } else {
        OwnerMemory.reserve(context, members, needed);
      }
    }
  }

  int size() {
    return size;
  }

  long heapBytes() {
    return outgrown ? (long) OwnerMemory.CLASS_BYTES * size : heapBytes(held);
  }

  /** Indexes the keys, unless that would not fit beside so many other bytes. */
  @Nullable RowsByKey index(long otherBytes) {
    long needed = heapBytes() + otherBytes + (outgrown ? RowsByKey.KEY_BYTES * keyCount : 0);
    if (!OwnerMemory.fits(members, needed) || keyCount >= Integer.MAX_VALUE) {
      return null;
    }
    OwnerMemory.reserve(context, members, needed);
    return new RowsByKey(size, (int) keyCount, this::keys);
  }

  long[] keys(int number) {
    return spilled == null ? held.keys(number) : take(spilled, number).keys(0);
  }

  /** See {@link ComparedRecords#shareKey}. */
  boolean shareKey(int one, int other) {
    return spilled == null ? held.shareKey(one, other) : take(spilled, one, other).shareKey(0, 1);
  }

  /** Some records' fields, which hold until the next call on this object. */
  Column[] fields(IntArrayList numbers) {
    if (spilled != null) {
      return take(spilled, numbers.toIntArray()).fields();
    }
    Column[] fields = held.fields();
    Arrays.setAll(fields, field -> fields[field].select(numbers.elements(), 0, numbers.size()));
    return fields;
  }

  /** Visits all records in order, as the fields and the number of some at a time. */
  void forEachBatch(ObjIntConsumer<Column[]> batches) {
    if (spilled == null) {
      batches.accept(held.fields(), size);
      return;
    }
    for (int next = 0; next < size; ) {
      held.clear();
      while (next < size && held.heapBytes() < BATCH_BYTES) {
        held.add(spilled.get(next++));
      }
      batches.accept(held.fields(), held.size());
    }
  }

  private ComparedRecords take(SpilledRecords pages, int... numbers) {
    held.clear();
    for (int number : numbers) {
      held.add(pages.get(number));
    }
    return held;
  }

  private ComparedRecords empty() {
    return new ComparedRecords(EntityJob.of(context).spec().model());
  }

  @Override
  public void close() {
    if (spilled != null) {
      spilled.close();
    }
  }
}
