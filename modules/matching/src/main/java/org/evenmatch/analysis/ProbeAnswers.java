package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
  private int[] ofPosition = {};
  private int partition = NONE;
  private long bytes;

  ProbeAnswers(TaskContext context, TaskContext.Partitions input, Probes probes) {
    this.context = context;
    this.input = input;
    this.probes = probes;
    firstOfRecord.defaultReturnValue(NONE);
  }

  /** Turns to the answers of a record with so many keys. */
  void turnTo(long record, int keys) {
    if (probes.partitionOf(record) != partition) {
      load(probes.partitionOf(record));
    }
    ofPosition = new int[keys];
    Arrays.fill(ofPosition, NONE);
    for (int answer = firstOfRecord.get(record); answer != NONE; answer = next.getInt(answer)) {
      int position = open(answer).readVarInt();
      ofPosition[position] = answer;
      used.add(Probes.digest(record, position));
    }
  }

  /** The content of the answer for one of those keys. A key that met nobody has none. */
  @Nullable ByteReader at(int position) {
    if (ofPosition[position] == NONE) {
      return null;
    }
    ByteReader in = open(ofPosition[position]);
    in.readVarInt();
    int length = in.readVarInt();
    return new ByteReader(in.array(), in.position(), length);
  }

  private ByteReader open(int answer) {
    long place = places.getLong(answer);
    ByteReader in = new ByteReader(chunks.get((int) (place >>> 32)));
    in.skip((int) place);
    return in;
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
    input.read(wanted, this::index);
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
