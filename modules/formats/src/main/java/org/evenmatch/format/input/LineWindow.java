package org.evenmatch.format.input;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.base.ByteReader;

/**
 * A window on a stream's bytes that ends after a line feed. Scanners take whole lines from it, and
 * leave the rest of the stream to a general reader as soon as they meet something unusual.
 */
public final class LineWindow {
  private static final int BYTES = 128 << 10;

  /** A word can be read at any place before the limit. */
  public final byte[] bytes = new byte[BYTES + Long.BYTES];

  /** The first byte that is not taken. */
  public int start;

  /** The place after the last line feed. */
  public int limit;

  private final InputStream in;
  private int filled;

  public LineWindow(InputStream in) {
    this.in = in;
  }

  /** Moves on in the stream, and tells whether that brought another line. */
  public boolean advance() throws IOException {
    int known = limit - start;
    filled -= start;
    System.arraycopy(bytes, start, bytes, 0, filled);
    start = 0;
    filled += in.readNBytes(bytes, filled, BYTES - filled);
    limit = filled;
    while (limit > known && bytes[limit - 1] != '\n') {
      limit--;
    }
    return limit > known;
  }

  /**
   * The place after the line end that stands here, or -1 if there is none or only a carriage
   * return.
   */
  public int afterLineEnd(int at) {
    int feed = bytes[at] == '\r' ? at + 1 : at;
    return bytes[feed] == '\n' ? feed + 1 : -1;
  }

  /**
   * The first place from here with one of two bytes, each repeated in a word, or a control
   * character.
   */
  public int find(int from, long first, long second) {
    for (int at = from; ; at += Long.BYTES) {
      long word = ByteReader.longAt(bytes, at);
      long found = below(word ^ first, 1) | below(word ^ second, 1) | below(word, ' ');
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  /** The first line feed or carriage return from here. */
  public int lineEnd(int from) {
    int at = find(from, 0, 0);
    while (bytes[at] != '\n' && bytes[at] != '\r') {
      at = find(at + 1, 0, 0);
    }
    return at;
  }

  /** A word of eight such bytes. */
  public static long repeated(int ascii) {
    return 0x0101010101010101L * ascii;
  }

  /** All that is not taken. */
  public InputStream rest() {
    return new SequenceInputStream(
        new ByteArrayInputStream(bytes, start, filled - start), CloseShieldInputStream.wrap(in));
  }

  /** Its lowest set bit lies in the first byte that is below the bound. */
  private static long below(long word, int bound) {
    return (word - repeated(bound)) & ~word & repeated(0x80);
  }
}
