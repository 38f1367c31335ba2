package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;

/**
 * Sorts more records than the heap holds by a key, and perhaps a second one. Equal keys keep the
 * order of adding.
 */
final class SortedRecords implements AutoCloseable {
  private static final long MAX_RANGE_BYTES = 16 << 20;
  private static final int SAMPLES_PER_RANGE = 32;

  /** The keys and a position, while a range is sorted. */
  private static final int ENTRY_BYTES = 48;

  /** Takes a record. The reader ends where the record does. */
  interface Visitor {
    void accept(long key, ByteReader record);
  }

  /** The same, with both keys. */
  interface TwoKeyVisitor {
    void accept(long key, long second, ByteReader record);
  }

  private record Keys(long key, long second) {}

  private static final Comparator<Keys> ORDER =
      Comparator.comparingLong(Keys::key).thenComparingLong(Keys::second);

  private final TaskContext context;
  private final TaskContext.Scratch unsorted;
  private final RecordWriter out;
  private final long sampleBytes;
  private final List<Keys> samples = new ArrayList<>();
  private long sinceSample;

  SortedRecords(TaskContext context) {
    this.context = context;
    this.unsorted = context.scratch(1);
    this.out = new RecordWriter(unsorted);
    this.sampleBytes = Math.min(MAX_RANGE_BYTES, context.memory() / 8) / SAMPLES_PER_RANGE + 1;
  }

  void add(long key, byte[] bytes, int offset, int length) {
    add(key, 0, bytes, offset, length);
  }

  void add(long key, long second, byte[] bytes, int offset, int length) {
    out.bytes.writeVar(key);
    out.bytes.writeVar(second);
    out.bytes.writeSized(bytes, offset, length);
    out.send(0);
    for (sinceSample += length + ENTRY_BYTES;
        sinceSample >= sampleBytes;
        sinceSample -= sampleBytes) {
      samples.add(new Keys(key, second));
    }
  }

  void forEach(Visitor visitor) {
    forEachByBoth((key, _, record) -> visitor.accept(key, record));
  }

  /** Visits the records by rising keys, with one range of keys in the heap at a time. */
  void forEachByBoth(TwoKeyVisitor visitor) {
    samples.sort(ORDER);
    Keys[] lastKeys =
        IntStream.rangeClosed(1, samples.size() / SAMPLES_PER_RANGE)
            .mapToObj(range -> samples.get(range * SAMPLES_PER_RANGE - 1))
            .distinct()
            .toArray(Keys[]::new);
    if (lastKeys.length == 0) {
      sortRange(unsorted, 0, visitor);
      return;
    }
    try (TaskContext.Scratch ranges = context.scratch(lastKeys.length + 1)) {
      RecordWriter.readEach(
          unsorted,
          0,
          in -> {
            int start = in.position();
            int found = Arrays.binarySearch(lastKeys, new Keys(in.readVar(), in.readVar()), ORDER);
            in.skip(in.readVarInt());
            ranges.write(found < 0 ? -found - 1 : found, in.array(), start, in.position() - start);
          });
      for (int range = 0; range <= lastKeys.length; range++) {
        sortRange(ranges, range, visitor);
      }
    }
  }

  private void sortRange(TaskContext.Partitions ranges, int range, TwoKeyVisitor visitor) {
    ByteWriter bytes = new ByteWriter();
    LongArrayList keys = new LongArrayList();
    LongArrayList seconds = new LongArrayList();
    LongArrayList spans = new LongArrayList();
    RecordWriter.readEach(
        ranges,
        range,
        in -> {
          keys.add(in.readVar());
          seconds.add(in.readVar());
          int length = in.readVarInt();
          spans.add((long) bytes.size() << Integer.SIZE | length);
          bytes.write(in.array(), in.position(), length);
          in.skip(length);
        });
    LongArrays.radixSort(
        new long[][] {keys.elements(), seconds.elements(), spans.elements()}, 0, keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Waits.checkInterrupt();
      long span = spans.getLong(i);
      visitor.accept(
          keys.getLong(i),
          seconds.getLong(i),
          new ByteReader(bytes.array(), (int) (span >>> Integer.SIZE), (int) span));
    }
  }

  @Override
  public void close() {
    unsorted.close();
  }
}
