package org.evenmatch.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Gathers a task's records in a buffer, and sorts each bufferful by partition into a block. */
public final class PartitionSorter implements TaskContext.PartitionWriter {
  private static final int MIN_BYTES = 4 << 20;
  private static final int BYTES_PER_PARTITION = 2 << 10;

  /** The partition that is read once has a buffer of this fraction of the others'. */
  private static final int APART_SHARE = 8;

  /** The arrays that one task after another reuses. */
  static final class Buffer {
    final ByteWriter bytes = new ByteWriter(64 << 10);

    /** The partition and the length of each stretch of records. */
    final IntArrayList stretches = new IntArrayList();

    /** The records of the partition that is read once, which need no sorting. */
    final ByteWriter apart = new ByteWriter();
  }

  private final PartitionSet output;
  private final ByteWriter bytes;
  private final IntArrayList stretches;
  private final ByteWriter apart;
  private final int limit;
  private final @Nullable CRC32C[] checksums;
  private int[] sizes;
  private int lastPartition = -1;

  PartitionSorter(PartitionSet output, Buffer buffer, int partitions, long memory) {
    this.output = output;
    this.bytes = buffer.bytes;
    this.stretches = buffer.stretches;
    this.apart = buffer.apart;
    this.limit =
        (int)
            Math.min(
                Math.clamp((long) partitions * BYTES_PER_PARTITION, MIN_BYTES, 1 << 28),
                memory / 8);
    this.checksums = new CRC32C[partitions];
    this.sizes = new int[partitions + 1];
    bytes.truncate(0);
    stretches.clear();
    apart.truncate(0);
  }

  @Override
  public void write(int partition, byte[] record, int offset, int length) {
    Objects.checkIndex(partition, checksums.length);
    if (partition == output.readOnce()) {
      writeApart(record, offset, length);
      return;
    }
    if ((long) stretches.size() * Integer.BYTES + bytes.size() + length > limit) {
      flush();
      if (length > limit) {
        append(partition, record, offset, length);
        return;
      }
    }
    bytes.write(record, offset, length);
    sizes[partition + 1] += length;
    if (partition == lastPartition) {
      stretches.elements()[stretches.size() - 1] += length;
    } else {
      stretches.add(partition);
      stretches.add(length);
      lastPartition = partition;
    }
  }

  private void writeApart(byte[] record, int offset, int length) {
    if (apart.size() + (long) length > limit / APART_SHARE) {
      flushApart();
    }
    if (length > limit / APART_SHARE) {
      append(output.readOnce(), record, offset, length);
    } else {
      apart.write(record, offset, length);
    }
  }

  private void flushApart() {
    Waits.checkInterrupt();
    if (apart.size() > 0) {
      append(output.readOnce(), apart.array(), 0, apart.size());
      apart.truncate(0);
    }
  }

  private void append(int partition, byte[] records, int offset, int length) {
    checksum(partition, records, offset, length);
    output.append(partition, records, offset, length);
  }

  /** Ends the output and returns a digest of it that does not depend on the buffer's size. */
  public long finish() {
    flush();
    flushApart();
    long digest = 0;
    for (CRC32C checksum : checksums) {
      digest = digest * 0x9E3779B97F4A7C15L + (checksum == null ? 0 : checksum.getValue());
    }
    return digest;
  }

  public PartitionSet output() {
    return output;
  }

  void flush() {
    Waits.checkInterrupt();
    if (bytes.size() == 0) {
      return;
    }
    int[] offsets = sizes;
    for (int i = 1; i < offsets.length; i++) {
      offsets[i] += offsets[i - 1];
    }
    byte[] sorted = sort(offsets.clone());
    for (int partition = 0; partition < checksums.length; partition++) {
      checksum(partition, sorted, offsets[partition], offsets[partition + 1] - offsets[partition]);
    }
    output.append(0, offsets, sorted, 0, true);
    sizes = new int[offsets.length];
    bytes.truncate(0);
    stretches.clear();
    lastPartition = -1;
  }

  private byte[] sort(int[] next) {
    byte[] sorted = new byte[bytes.size()];
    byte[] unsorted = bytes.array();
    int[] entries = stretches.elements();
    for (int i = 0, from = 0; i < stretches.size(); i += 2) {
      int length = entries[i + 1];
      System.arraycopy(unsorted, from, sorted, next[entries[i]], length);
      next[entries[i]] += length;
      from += length;
    }
    return sorted;
  }

  private void checksum(int partition, byte[] source, int offset, int length) {
    if (length > 0) {
      CRC32C checksum = checksums[partition];
      if (checksum == null) {
        checksum = new CRC32C();
        checksums[partition] = checksum;
      }
      checksum.update(source, offset, length);
    }
  }
}
