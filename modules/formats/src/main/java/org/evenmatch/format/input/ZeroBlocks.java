package org.evenmatch.format.input;

import java.io.IOException;
import java.io.InputStream;

/**
 * Watches a stream for the block of zeros that a crash or a broken transfer leaves in a file. Such
 * a hole can join one record's start to a later one's end, and leave a sound structure.
 */
public final class ZeroBlocks extends InputStream {
  /** A file system's block, and more than a value's padding. */
  private static final int BLOCK = 4096;

  public static final String CAUSE =
      BLOCK + " zero bytes in a row, as a crash or a broken transfer leaves them";

  private final InputStream in;

  /** The zeros with which the bytes so far end, or {@link #BLOCK} once there were so many. */
  private int zeros;

  public ZeroBlocks(InputStream in) {
    this.in = in;
  }

  public static boolean areIn(byte[] bytes, int from, int to) {
    return scan(0, bytes, from, to) == BLOCK;
  }

  public boolean found() {
    return zeros == BLOCK;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int read = in.read(bytes, offset, length);
    zeros = scan(zeros, bytes, offset, offset + read);
    return read;
  }

  @Override
  public int available() throws IOException {
    return in.available();
  }

  /** Looks back from where a block would end, and so reads one byte in a block of ordinary text. */
  private static int scan(int zerosBefore, byte[] bytes, int from, int to) {
    int zeros = zerosBefore;
    for (int at = from; at < to && zeros < BLOCK; ) {
      int end = Math.min(at + BLOCK - zeros, to);
      int start = end;
      while (start > at && bytes[start - 1] == 0) {
        start--;
      }
      zeros = (start == at ? zeros : 0) + end - start;
      at = end;
    }
    return zeros;
  }
}
