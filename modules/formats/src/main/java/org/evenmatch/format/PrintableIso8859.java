package org.evenmatch.format;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;

/**
 * A part of ISO 8859 that does not decode the bytes 0x80 to 0x9F. The JDK makes control characters
 * of them, but they are letters of another encoding, such as Windows-1252. Only MARC's pairs of
 * marks pass, which enclose the words that sorting skips.
 */
final class PrintableIso8859 extends Charset {
  private static final int LONGEST_SKIPPED = 200;

  private final Charset whole;

  PrintableIso8859(Charset whole) {
    super(whole.name(), null);
    this.whole = whole;
  }

  @Override
  public boolean contains(Charset other) {
    return equals(other);
  }

  @Override
  public CharsetEncoder newEncoder() {
    return whole.newEncoder();
  }

  @Override
  public CharsetDecoder newDecoder() {
    return new Decoder();
  }

  private final class Decoder extends CharsetDecoder {
    private final CharsetDecoder letters = whole.newDecoder();

    /** The mark that is known to come next among such bytes, or 0. */
    private int closing;

    Decoder() {
      super(PrintableIso8859.this, 1, 1);
    }

    @Override
    protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
      int limit = in.limit();
      while (true) {
        int end = in.position();
        int most = Math.min(limit, end + out.remaining());
        while (end < most && !isControl(in.get(end))) {
          end++;
        }
        CoderResult result = letters.decode(in.limit(end), out, false);
        in.limit(limit);
        if (result.isError() || !in.hasRemaining()) {
          return result;
        }
        if (!out.hasRemaining()) {
          return CoderResult.OVERFLOW;
        }
        int mark = in.get(end) & 0xFF;
        int partner = mark == 0x88 ? 0x89 : mark == 0x98 ? 0x9C : 0;
        if (mark != closing) {
          int next = partner == 0 ? end : endOfSkipped(in, end);
          if (next == limit) {
            return CoderResult.UNDERFLOW;
          }
          if ((in.get(next) & 0xFF) != partner) {
            return CoderResult.unmappableForLength(1);
          }
        }
        closing = partner;
        out.put((char) (in.get() & 0xFF));
      }
    }

    @Override
    protected void implReset() {
      closing = 0;
    }

    private static int endOfSkipped(ByteBuffer in, int opening) {
      int end = opening + 1;
      // The low seven bits of both kinds of control character are below the space.
      while (end < in.limit()
          && end < opening + LONGEST_SKIPPED
          && (in.get(end) & 0x7F) >= ' '
          && in.get(end) != '<') {
        end++;
      }
      return end;
    }

    private static boolean isControl(byte value) {
      return value < (byte) 0xA0;
    }
  }
}
