package org.evenmatch.partition;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.evenmatch.base.ByteReader;

/**
 * Whole records of adjacent partitions, sorted by partition. The bytes of partition {@code first +
 * i} lie from {@code offsets[i]} to {@code offsets[i + 1]}.
 */
public sealed interface PartitionBlock extends BlockRef {
  int COPY_BYTES = 128 << 10;

  int first();

  int[] offsets();

  /** The records of a partition. */
  ByteReader read(int partition) throws IOException;

  /** A block on the heap with the records of some partitions, of which this one has records. */
  PartitionBlock load(int from, int to) throws IOException;

  /** Sends the records of some partitions. It may fail after it has sent damaged bytes. */
  void send(int from, int to, OutputStream out) throws IOException;

  @Override
  default PartitionBlock open(int from, int to) {
    return this;
  }

  default int offset(int partition) {
    return offsets()[Math.clamp(partition - first(), 0, offsets().length - 1)];
  }

  default int length(int from, int to) {
    return offset(to) - offset(from);
  }

  /** A block on the heap. */
  record Held(int first, int[] offsets, byte[] bytes) implements PartitionBlock {
    @Override
    public ByteReader read(int partition) {
      return new ByteReader(bytes, offset(partition), length(partition, partition + 1));
    }

    @Override
    public PartitionBlock load(int from, int to) {
      return this;
    }

    @Override
    public void send(int from, int to, OutputStream out) throws IOException {
      out.write(bytes, offset(from), length(from, to));
    }
  }

  /** A block in a file, with a checksum for each partition. */
  record Spilled(int first, int[] offsets, int[] checksums, SpillFile file, long position)
      implements PartitionBlock {

    static Spilled write(int first, int[] offsets, InputStream in, SpillFile file)
        throws IOException {
      int size = offsets[offsets.length - 1];
      Spilled block =
          new Spilled(first, offsets, new int[offsets.length - 1], file, file.reserve(size));
      Checksums sums = new Checksums(offsets, 0, block.checksums);
      byte[] buffer = new byte[Math.min(size, COPY_BYTES)];
      for (int done = 0; done < size; done += buffer.length) {
        int length = Math.min(buffer.length, size - done);
        new DataInputStream(in).readFully(buffer, 0, length);
        sums.add(buffer, length);
        file.write(block.position + done, buffer, 0, length);
      }
      return block;
    }

    @Override
    public ByteReader read(int partition) throws IOException {
      return load(partition, partition + 1).read(partition);
    }

    @Override
    public PartitionBlock load(int from, int to) throws IOException {
      byte[] bytes = new byte[length(from, to)];
      copy(from, to, bytes, OutputStream.nullOutputStream());
      int low = Math.max(from, first);
      int[] starts = new int[Math.min(to, first + checksums.length) - low + 1];
      Arrays.setAll(starts, i -> offset(low + i) - offset(low));
      return new Held(low, starts, bytes);
    }

    @Override
    public void send(int from, int to, OutputStream out) throws IOException {
      copy(from, to, new byte[Math.min(length(from, to), COPY_BYTES)], out);
    }

    private void copy(int from, int to, byte[] buffer, OutputStream out) throws IOException {
      int low = Math.max(from - first, 0);
      int high = Math.min(to - first, checksums.length);
      int[] found = new int[high - low];
      Checksums sums = new Checksums(offsets, low, found);
      for (int at = offsets[low]; at < offsets[high]; at += buffer.length) {
        int length = Math.min(buffer.length, offsets[high] - at);
        file.read(position + at, buffer, length);
        sums.add(buffer, length);
        out.write(buffer, 0, length);
      }
      if (!Arrays.equals(found, 0, found.length, checksums, low, high)) {
        throw new IOException("a scratch file is damaged");
      }
    }
  }

  /** Works out the checksum of each partition as a block's bytes pass by. An empty one has 0. */
  final class Checksums {
    private final int[] offsets;
    private final int low;
    private final int[] sums;
    private final CRC32C crc = new CRC32C();
    private int index;
    private int position;

    Checksums(int[] offsets, int low, int[] sums) {
      this.offsets = offsets;
      this.low = low;
      this.sums = sums;
      this.position = offsets[low];
    }

    void add(byte[] bytes, int length) {
      for (int used = 0; used < length; ) {
        int end = offsets[low + index + 1];
        int step = Math.min(length - used, end - position);
        crc.update(bytes, used, step);
        used += step;
        position += step;
        if (position == end) {
          sums[index++] = (int) crc.getValue();
          crc.reset();
        }
      }
    }
  }
}
