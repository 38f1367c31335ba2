package org.evenmatch.partition;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A spilled block whose index is in the file too. On the heap, the indexes of an output would grow
 * with its size times its partitions.
 *
 * @param index where each partition's start, checksum and a checksum of these two stand, and then
 *     the same for the block's end
 */
record BlockOnDisk(int first, int partitions, SpillFile file, long index, long position)
    implements BlockRef {
  private static final int ROW_BYTES = 3 * Integer.BYTES;

  /** Leaves out the empty partitions at both ends, so that asking for those reads nothing. */
  static BlockOnDisk write(int firstOfAll, int[] allOffsets, InputStream in, SpillFile file)
      throws IOException {
    int low = 0;
    int high = allOffsets.length - 1;
    while (low < high && allOffsets[low + 1] == 0) {
      low++;
    }
    while (low < high && allOffsets[high - 1] == allOffsets[high]) {
      high--;
    }
    int first = firstOfAll + low;
    int[] offsets = Arrays.copyOfRange(allOffsets, low, high + 1);
    long index = file.reserve((long) offsets.length * ROW_BYTES);
    PartitionBlock.Spilled block = PartitionBlock.Spilled.write(first, offsets, in, file);
    ByteBuffer rows = ByteBuffer.allocate(offsets.length * ROW_BYTES);
    for (int row = 0; row < offsets.length; row++) {
      rows.putInt(offsets[row]).putInt(row + 1 < offsets.length ? block.checksums()[row] : 0);
      rows.putInt(seal(rows.array(), row));
    }
    file.write(index, rows.array(), 0, rows.capacity());
    return new BlockOnDisk(first, offsets.length - 1, file, index, block.position());
  }

  @Override
  public PartitionBlock open(int from, int to) throws IOException {
    int low = Math.clamp(from - first, 0, partitions);
    int[] offsets = new int[Math.clamp(to - first, low, partitions) - low + 1];
    if (offsets.length == 1) {
      return new PartitionBlock.Held(from, offsets, new byte[0]);
    }
    int[] checksums = new int[offsets.length];
    ByteBuffer rows = ByteBuffer.allocate(offsets.length * ROW_BYTES);
    file.read(index + (long) low * ROW_BYTES, rows.array(), rows.capacity());
    for (int row = 0; row < offsets.length; row++) {
      offsets[row] = rows.getInt();
      checksums[row] = rows.getInt();
      if (rows.getInt() != seal(rows.array(), row)) {
        throw new IOException("the index of a scratch file is damaged");
      }
    }
    return new PartitionBlock.Spilled(
        first + low, offsets, Arrays.copyOf(checksums, offsets.length - 1), file, position);
  }

  private static int seal(byte[] rows, int row) {
    CRC32C crc = new CRC32C();
    crc.update(rows, row * ROW_BYTES, 2 * Integer.BYTES);
    return (int) crc.getValue();
  }
}
