package org.evenmatch.format.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import org.evenmatch.base.TemporaryFile;

/** The end of a Parquet file, which says where its row groups are. */
public final class ParquetFooter {
  /** A file with a larger one is read in sequence. */
  public static final int MAX_BYTES = 2 << 20;

  /** "PAR1", which starts and ends the file. */
  static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  /** The footer's length and the magic. */
  static final int TRAILER = 8;

  /** Thrift's type of a row group. */
  private static final byte STRUCT = 12;

  private ParquetFooter() {}

  /** The footer with its trailer; or no bytes if the file has none, or too large a one. */
  public static byte[] of(Path file) throws IOException {
    try (SeekableByteChannel channel = Files.newByteChannel(file)) {
      return of(channel.size(), length -> last(channel, length));
    }
  }

  static byte[] of(TemporaryFile file) throws IOException {
    return of(file.size(), length -> file.read(file.size() - length, length));
  }

  private static byte[] of(long size, IOFunction<Integer, byte[]> last) throws IOException {
    if (size < TRAILER) {
      return new byte[0];
    }
    ByteBuffer trailer = ByteBuffer.wrap(last.apply(TRAILER)).order(ByteOrder.LITTLE_ENDIAN);
    long length = Integer.toUnsignedLong(trailer.getInt()) + TRAILER;
    return trailer.equals(ByteBuffer.wrap(MAGIC)) && length <= Math.min(MAX_BYTES, size)
        ? last.apply((int) length)
        : new byte[0];
  }

  /**
   * Gives a type to the empty list of row groups that fastparquet writes without one, which the
   * decoder would refuse. Returns any other bytes as they are.
   *
   * @param start where the footer starts among the bytes, which may be outside them
   */
  static ByteBuffer withTypedGroups(ByteBuffer bytes, ByteBuffer footer, long start) {
    int groups = HardwoodInternals.startOfNoGroups(footer);
    long at = start + groups;
    if (groups < 0 || at < 0 || at >= bytes.remaining() || bytes.get((int) at) != 0) {
      return bytes;
    }
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).put((int) at, STRUCT).flip();
  }

  private static byte[] last(SeekableByteChannel file, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    IOUtils.readFully(file.position(file.size() - length), bytes);
    return bytes.array();
  }
}
