package org.evenmatch.format;

import dev.hardwood.internal.thrift.ThriftCompactReader;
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

  /** The numbers of two Thrift fields of a footer, and the type of the second's elements. */
  private static final int ROWS = 3;

  private static final int GROUPS = 4;
  private static final byte STRUCT = 12;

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

  /**
   * Gives a type to the empty list of row groups that fastparquet writes without one, which the
   * decoder would refuse. Returns any other footer as it is.
   */
  static ByteBuffer withTypedGroups(ByteBuffer footer) {
    int at = untypedGroups(new ThriftCompactReader(footer.slice()));
    if (at < 0 || at >= footer.remaining() || footer.get(footer.position() + at) != 0) {
      return footer;
    }
    return ByteBuffer.allocate(footer.remaining()).put(footer.slice()).put(at, STRUCT).flip();
  }

  /** Where the list of row groups starts if the file has no rows, or else -1. */
  private static int untypedGroups(ThriftCompactReader thrift) {
    try {
      boolean empty = false;
      for (int field; (field = thrift.readFieldHeader()) != ThriftCompactReader.STOP_FIELD; ) {
        switch (ThriftCompactReader.fieldId(field)) {
          case ROWS -> empty = thrift.readI64() == 0;
          case GROUPS -> {
            return empty ? thrift.getBytesRead() : -1;
          }
          default -> thrift.skipField(ThriftCompactReader.fieldType(field));
        }
      }
      return -1;
    } catch (RuntimeException _) {
      // The decoder will name the damage.
      return -1;
    }
  }

  private static ByteBuffer last(FileChannel file, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    IOUtils.readFully(file.position(file.size() - length), bytes);
    return bytes.flip();
  }
}
