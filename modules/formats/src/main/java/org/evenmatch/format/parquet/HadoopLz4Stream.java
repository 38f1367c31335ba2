package org.evenmatch.format.parquet;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Parquet's deprecated LZ4 codec. A block is its unpacked length and one or more chunks, each
 * behind its packed length. Hardwood misreads some such pages, and refuses others.
 */
final class HadoopLz4Stream extends InputStream {
  private final DataInputStream raw;
  private InputStream chunk = InputStream.nullInputStream();
  private int pageLeft;
  private int blockLeft;

  private HadoopLz4Stream(DataInputStream raw, int size) {
    this.raw = raw;
    pageLeft = size;
  }

  /** Unpacks a page of this size. Some writers put one bare block under the same codec. */
  static InputStream open(DataInputStream raw, int size) throws IOException {
    raw.mark(1);
    int first = raw.read();
    raw.reset();
    // A bare block starts with the count of its first literals, in the upper four bits.
    return first >= 0x10 ? new BlockLZ4CompressorInputStream(raw) : new HadoopLz4Stream(raw, size);
  }

  /** All the bytes of a page. */
  static byte[] unpack(ParquetPage page) throws IOException {
    DataInputStream raw = page.open();
    byte[] bytes = new byte[page.unpackedBytes()];
    int plain = page.plainBytes();
    raw.readFully(bytes, 0, plain);
    int rest = bytes.length - plain;
    if (rest > 0) {
      InputStream in = open(raw, rest);
      if (in.readNBytes(bytes, plain, rest) < rest || in.read() >= 0) {
        throw new IOException("an LZ4 page does not have its stated length");
      }
    }
    return bytes;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (pageLeft == 0) {
      return -1;
    }
    if (blockLeft == 0) {
      blockLeft = raw.readInt();
      if (blockLeft <= 0 || blockLeft > pageLeft) {
        throw new IOException("an LZ4 block has an impossible length");
      }
    }
    int count;
    while ((count = chunk.read(bytes, start, Math.min(length, blockLeft))) < 0) {
      int packed = raw.readInt();
      if (packed <= 0) {
        throw new IOException("an LZ4 chunk has an impossible length");
      }
      chunk =
          new BlockLZ4CompressorInputStream(
              BoundedInputStream.builder().setInputStream(raw).setMaxCount(packed).get());
    }
    if (count == blockLeft && chunk.read() >= 0) {
      throw new IOException("an LZ4 block does not have its stated length");
    }
    blockLeft -= count;
    pageLeft -= count;
    return count;
  }
}
