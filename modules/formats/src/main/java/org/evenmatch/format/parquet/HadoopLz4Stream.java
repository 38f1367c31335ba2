package org.evenmatch.format.parquet;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** Parquet's deprecated LZ4 codec: blocks, each behind its unpacked and its packed length. */
final class HadoopLz4Stream extends InputStream {
  private final DataInputStream raw;
  private InputStream block = InputStream.nullInputStream();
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
      int packed = raw.readInt();
      if (blockLeft <= 0 || blockLeft > pageLeft || packed <= 0) {
        throw new IOException("an LZ4 block has an impossible length");
      }
      InputStream stored =
          BoundedInputStream.builder().setInputStream(raw).setMaxCount(packed).get();
      block = new BlockLZ4CompressorInputStream(stored);
    }
    int count = block.read(bytes, start, Math.min(length, blockLeft));
    if (count < 0 || (count == blockLeft && block.read() >= 0)) {
      throw new IOException("an LZ4 block does not have its stated length");
    }
    blockLeft -= count;
    pageLeft -= count;
    return count;
  }
}
