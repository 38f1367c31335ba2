package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** The answers to one part's {@link Probes}, held a partition at a time. */
final class ProbeAnswers {
  private static final int NONE = -1;

  /** Answers with their index, over their own bytes. */
  private static final int HEAP_PER_BYTE = 3;

  private final TaskContext context;
  private final TaskContext.Partitions input;
  private final Probes probes;
  private final Checksum.Builder used = new Checksum.Builder();

  // The answers of the partition in hand, linked into a list for each record.
  private final List<byte[]> chunks = new ArrayList<>();
  private final LongArrayList places = new LongArrayList();
  private final IntArrayList next = new IntArrayList();
  private final Long2IntOpenHashMap firstOfRecord = new Long2IntOpenHashMap();
  private int partition = NONE;
  private long bytes;

  ProbeAnswers(TaskContext context, TaskContext.Partitions input, Probes probes) {
    this.context = context;
    this.input = input;
    this.probes = probes;
    firstOfRecord.defaultReturnValue(NONE);
  }

  /** For each of a record's keys, the content of its answer. A key that met nobody has none. */
  @Nullable ByteReader[] of(long record, int keys) {
    if (probes.partitionOf(record) != partition) {
      load(probes.partitionOf(record));
    }
    @Nullable ByteReader[] contents = new ByteReader[keys];
    for (int answer = firstOfRecord.get(record); answer != NONE; answer = next.getInt(answer)) {
      long place = places.getLong(answer);
      ByteReader in = new ByteReader(chunks.get((int) (place >>> 32)));
      in.skip((int) place);
      int position = in.readVarInt();
      int length = in.readVarInt();
      contents[position] = new ByteReader(in.array(), in.position(), length);
      used.add(Probes.digest(record, position));
    }
    return contents;
  }

  Checksum used() {
    return used.build();
  }

  private void load(int wanted) {
    partition = wanted;
    bytes = 0;
    chunks.clear();
    places.clear();
    next.clear();
    firstOfRecord.clear();
    input.read(CountWork.FIRST_ANSWERS + wanted, this::index);
  }

  private void index(ByteReader in) {
    bytes += in.end() - in.position();
    context.needs(HEAP_PER_BYTE * bytes);
    while (in.hasMore()) {
      next.add(firstOfRecord.put(in.readVar(), places.size()));
      places.add((long) chunks.size() << 32 | in.position());
      in.readVarInt();
      in.skip(in.readVarInt());
    }
    chunks.add(in.array());
  }
}
