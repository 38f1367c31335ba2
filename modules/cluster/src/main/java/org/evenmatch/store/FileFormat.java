package org.evenmatch.store;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileSink;

/**
 * A stored copy: a header, a checksum for each block, then the content. Numbers are big-endian.
 *
 * <pre>
 * "EMFL"  version:int32  size:int32  checksum:int32 * blocks  content:byte * size
 * </pre>
 *
 * A checksum also covers the version, the file's name and size and the block's number, so a valid
 * block or file in the wrong place is damage too.
 *
 * <p>A block has 16 KiB. Its CRC32C takes the version, the size and the block's number as 4 bytes
 * each, then the name, and then the block.
 */
final class FileFormat {
  static final int VERSION = 1;
  static final int BLOCK_BYTES = 16 << 10;
  static final int HEADER_BYTES = 12;

  private static final int MAGIC = 0x454D464C;

  private final int size;
  private final byte[] name;

  FileFormat(String name, int size) {
    if (size < 0 || size > FileSink.MAX_BYTES) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "file %s has %d bytes; the limit is %d".formatted(name, size, FileSink.MAX_BYTES));
    }
    this.size = size;
    this.name = name.getBytes(StandardCharsets.US_ASCII);
  }

  /** The content's size according to a header, or -1 if that is no header of this version. */
  static int sizeIn(ByteBuffer header) {
    boolean valid =
        header.limit() == HEADER_BYTES && header.getInt(0) == MAGIC && header.getInt(4) == VERSION;
    return valid && header.getInt(8) <= FileSink.MAX_BYTES ? Math.max(-1, header.getInt(8)) : -1;
  }

  static int blocks(int bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES);
  }

  static long checksumPosition(int block) {
    return HEADER_BYTES + (long) Integer.BYTES * block;
  }

  long contentPosition(int offset) {
    return checksumPosition(blocks(size)) + offset;
  }

  long storedBytes() {
    return contentPosition(size);
  }

  ByteBuffer header() {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).putInt(size).flip();
  }

  /** The checksums of the whole content, as stored. */
  byte[] checksums(byte[] content) {
    ByteBuffer checksums = ByteBuffer.allocate(Integer.BYTES * blocks(size));
    for (int at = 0; at < size; at += BLOCK_BYTES) {
      checksums.putInt(checksum(at / BLOCK_BYTES, content, at, Math.min(BLOCK_BYTES, size - at)));
    }
    return checksums.array();
  }

  /**
   * Checks consecutive blocks, taking their checksums from the buffer's position on.
   *
   * @return the number of bytes before the first bad block
   */
  int verify(int firstBlock, byte[] blocks, int length, ByteBuffer checksums) {
    for (int at = 0; at < length; at += BLOCK_BYTES) {
      int actual =
          checksum(firstBlock + at / BLOCK_BYTES, blocks, at, Math.min(BLOCK_BYTES, length - at));
      if (checksums.remaining() < Integer.BYTES || checksums.getInt() != actual) {
        return at;
      }
    }
    return length;
  }

  private int checksum(int block, byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(12).putInt(VERSION).putInt(size).putInt(block).array());
    crc.update(name);
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
