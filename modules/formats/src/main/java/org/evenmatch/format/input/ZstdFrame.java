package org.evenmatch.format.input;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.WorkingMemory;

/**
 * The bytes of one Zstandard frame, by the lengths of RFC 8878. The decoder reads ahead, and so
 * cannot tell where the frames end and padding starts.
 */
final class ZstdFrame extends InputStream {
  private static final long DATA_MAGIC = 0xFD2FB528L;
  private static final int BLOCK_HEADER = 3;
  private static final int RUN_BLOCK = 1;

  /** RFC 8878 asks writers to stay within this, and a request's share covers it. */
  private static final long USUAL_WINDOW = 8 << 20;

  private final InputStream in;
  private long window;
  private long left;
  private boolean last;
  private int checksumBytes;

  /** Takes a stream that supports marks, and leaves it open. */
  ZstdFrame(InputStream in) throws IOException {
    this.in = in;
    if (peek(0, 4) == DATA_MAGIC) {
      int flags = (int) peek(4, 1);
      boolean oneSegment = (flags & 0x20) != 0;
      int sizeBytes = flags >> 6 == 0 ? (oneSegment ? 1 : 0) : 1 << (flags >> 6);
      int dictionaryBytes = (1 << (flags & 3)) / 2;
      left = 5L + (oneSegment ? 0 : 1) + dictionaryBytes + sizeBytes;
      checksumBytes = flags & 4;
      window = oneSegment ? peek(5 + dictionaryBytes, sizeBytes) : window((int) peek(5, 1));
    } else {
      // A frame to skip, or else the decoder refuses it.
      left = 8 + peek(4, 4);
      last = true;
    }
  }

  private static long window(int descriptor) {
    return (8L + (descriptor & 7)) << (7 + (descriptor >> 3));
  }

  /** A little-endian number among the next bytes. */
  private long peek(int offset, int length) throws IOException {
    in.mark(offset + length);
    byte[] bytes = in.readNBytes(offset + length);
    in.reset();
    if (bytes.length < offset + length) {
      throw new EOFException("the file ends inside a frame");
    }
    long number = 0;
    for (int i = bytes.length - 1; i >= offset; i--) {
      number = number << 8 | (bytes[i] & 0xFF);
    }
    return number;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (left == 0) {
      if (last) {
        return -1;
      }
      long block = peek(0, BLOCK_HEADER);
      last = (block & 1) != 0;
      left = BLOCK_HEADER + ((block >> 1 & 3) == RUN_BLOCK ? 1 : block >> 3);
      left += last ? checksumBytes : 0;
    }
    int count = in.read(bytes, start, (int) Math.min(length, left));
    if (count < 0) {
      throw new EOFException("the file ends inside a frame");
    }
    left -= count;
    return count;
  }

  /** The frame's content. The decoder's window takes memory only as far as it is filled. */
  InputStream unpacked() throws IOException {
    return new ProxyInputStream(new ZstdInputStream(this, RecyclingBufferPool.INSTANCE)) {
      private final WorkingMemory memory = new WorkingMemory("unpacking this Zstandard file");
      private long filled;

      @Override
      protected void afterRead(int count) {
        filled = Math.min(window, filled + Math.max(0, count));
        if (filled > USUAL_WINDOW) {
          memory.need(filled);
        }
      }

      @Override
      public void close() throws IOException {
        try (memory) {
          super.close();
        }
      }
    };
  }
}
