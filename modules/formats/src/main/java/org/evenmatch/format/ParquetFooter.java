package org.evenmatch.format;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;

/** The end of a Parquet file, which says where its row groups are. */
public final class ParquetFooter {
  /** A file with a larger one is read in sequence. */
  public static final int MAX_BYTES = 2 << 20;

  /** "PAR1", which starts and ends the file. */
  static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  /** The footer's length and the magic. */
  static final int TRAILER = 8;

  private ParquetFooter() {}

  /** The footer with its trailer; or no bytes if the file has none, or too large a one. */
  public static byte[] of(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() < TRAILER) {
        return new byte[0];
      }
      ByteBuffer trailer = last(channel, TRAILER).order(ByteOrder.LITTLE_ENDIAN);
      long length = Integer.toUnsignedLong(trailer.getInt()) + TRAILER;
      return trailer.equals(ByteBuffer.wrap(MAGIC)) && length <= Math.min(MAX_BYTES, channel.size())
          ? last(channel, (int) length).array()
          : new byte[0];
    }
  }

  private static ByteBuffer last(FileChannel file, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    IOUtils.readFully(file.position(file.size() - length), bytes);
    return bytes.flip();
  }
}
