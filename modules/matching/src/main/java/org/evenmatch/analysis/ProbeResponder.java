package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Tells the wide members of a block, which sent {@link Probes}, whom they meet there. */
final class ProbeResponder {
  /** So many members of a list take the room of one key. */
  private static final int MEMBERS_PER_KEY = 3;

  private final Probes probes;
  private final TaskContext.PartitionWriter output;
  private final Checksum.Builder answered = new Checksum.Builder();
  private final KeyCodec key = new KeyCodec();
  private final ByteWriter content = new ByteWriter();
  private final ByteWriter answer = new ByteWriter();

  // The block in hand.
  private final LongArrayList records = new LongArrayList();
  private final IntArrayList positions = new IntArrayList();
  private final LongArrayList earlierKeys = new LongArrayList();
  private int others;

  ProbeResponder(Probes probes, TaskContext.PartitionWriter output) {
    this.probes = probes;
    this.output = output;
  }

  /** Adds a wide member, from its probe's numbers. */
  void addProbe(ByteReader in) {
    records.add(in.readVar());
    positions.add(in.readVarInt());
  }

  /** Adds a member that sent an entry, with the earlier keys {@code from} up to {@code to}. */
  void addOther(byte[] bytes, int from, int to) {
    if (++others <= SizeClass.SMALL) {
      for (int at = from; at < to; ) {
        at = key.read(bytes, at);
        earlierKeys.add(key.low());
      }
    }
  }

  /** Answers the block's wide members, and forgets the block. */
  void answer() {
    content.truncate(0);
    if (listsMembers()) {
      content.writeVar(others > 0 ? Probes.WITH_OTHERS : 0);
      content.writeVar(records.size());
      records.forEach(content::writeVar);
      earlierKeys.longStream().distinct().forEach(content::writeLong);
    } else if (others > 0) {
      content.writeVar(Probes.LARGE);
    } else {
      content.writeVar(Probes.LARGE_AND_WIDE);
      content.writeLong(records.longStream().map(record -> Probes.digest(record, 1)).sum());
      content.writeLong(records.longStream().map(record -> Probes.digest(record, 2)).sum());
    }
    for (int member = 0; member < records.size(); member++) {
      long record = records.getLong(member);
      answer.truncate(0);
      answer.writeVar(record);
      answer.writeVar(positions.getInt(member));
      answer.writeSized(content.array(), 0, content.size());
      output.write(probes.partitionOf(record), answer.array(), 0, answer.size());
      answered.add(Probes.digest(record, positions.getInt(member)));
    }
    records.clear();
    positions.clear();
    earlierKeys.clear();
    others = 0;
  }

  /** A list of members pays while it is shorter than the earlier keys that each would carry. */
  private boolean listsMembers() {
    double earlierKeys = positions.intStream().average().orElse(0);
    return records.size() + others <= SizeClass.SMALL
        || (others <= SizeClass.SMALL && records.size() <= MEMBERS_PER_KEY * earlierKeys);
  }

  Checksum answered() {
    return answered.build();
  }
}
