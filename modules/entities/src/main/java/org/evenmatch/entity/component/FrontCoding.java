package org.evenmatch.entity.component;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/**
 * Leaves out the start that a record shares with its task's previous one in the same partition.
 * Neighbouring records mostly have one source and similar ids.
 */
public final class FrontCoding implements TaskContext.PartitionWriter {
  private static final int MAX_SHARED = 63;

  /** For each partition, the length and bytes of its previous record's start. */
  private final byte[] previous;

  private final TaskContext.PartitionWriter output;
  private final ByteWriter coded = new ByteWriter();

  public FrontCoding(TaskContext.PartitionWriter output, int partitions) {
    this.output = output;
    this.previous = new byte[partitions * (MAX_SHARED + 1)];
  }

  @Override
  public void write(int partition, byte[] record, int offset, int length) {
    int at = partition * (MAX_SHARED + 1) + 1;
    int start = Math.min(length, MAX_SHARED);
    int differing =
        Arrays.mismatch(previous, at, at + previous[at - 1], record, offset, offset + start);
    int shared = differing < 0 ? start : differing;
    previous[at - 1] = (byte) start;
    System.arraycopy(record, offset, previous, at, start);
    coded.truncate(0);
    coded.writeByte(shared);
    coded.writeSized(record, offset + shared, length - shared);
    output.write(partition, coded.array(), 0, coded.size());
  }

  /** The whole records of an input. Unlike other chunks, each lasts only until the next. */
  static TaskContext.Partitions decode(TaskContext.Partitions input) {
    return (partition, chunks) -> {
      byte[] start = new byte[MAX_SHARED];
      ByteWriter records = new ByteWriter();
      input.read(
          partition,
          in -> {
            records.truncate(0);
            while (in.hasMore()) {
              decodeOne(in, start, records);
            }
            chunks.accept(new ByteReader(records.array(), 0, records.size()));
          });
    };
  }

  private static void decodeOne(ByteReader in, byte[] start, ByteWriter out) {
    int shared = in.readByte();
    int rest = in.readVarInt();
    out.write(start, 0, shared);
    out.write(in.array(), in.position(), rest);
    System.arraycopy(in.array(), in.position(), start, shared, Math.min(rest, MAX_SHARED - shared));
    in.skip(rest);
  }
}
