package org.evenmatch.format.input;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;

/**
 * A decoder that keeps each undecodable byte as a <em>mark</em>: the lone surrogate U+DC00 plus the
 * byte, as Python does. That is never valid text, so the record that holds it is found.
 */
public final class UndecodedBytes extends CharsetDecoder {
  /** A lone surrogate that is no mark. It stands for a last character that breaks off. */
  public static final char UNKNOWN = '\uDFFF';

  private static final char FIRST_MARK = '\uDC00';

  private final CharsetDecoder decoder;

  /** The bytes of a code unit. */
  private final int unit;

  /** The bytes of the latest fault that have no mark yet. */
  private int unmarked;

  /** Whether characters have several bytes, and the later ones can look like first ones. */
  private final boolean losesStep;

  /** Whether nothing shows where the next character starts. That lasts until a byte of ASCII. */
  private boolean outOfStep;

  UndecodedBytes(Charset charset) {
    this(charset.newDecoder());
  }

  private UndecodedBytes(CharsetDecoder decoder) {
    super(decoder.charset(), decoder.averageCharsPerByte(), decoder.maxCharsPerByte());
    this.decoder = decoder;
    String name = charset().name();
    unit = name.contains("UTF-32") ? 4 : name.contains("UTF-16") ? 2 : 1;
    losesStep =
        !name.contains("UTF")
            && charset().canEncode()
            && charset().newEncoder().maxBytesPerChar() > 1;
    onMalformedInput(CodingErrorAction.REPLACE).replaceWith(String.valueOf(UNKNOWN));
  }

  /** The text of some bytes. Those of a last character that breaks off get marks too. */
  public static String text(byte[] bytes, int from, int to, Charset charset) {
    UndecodedBytes decoder = new UndecodedBytes(charset);
    ByteBuffer in = ByteBuffer.wrap(bytes, from, to - from);
    CharBuffer out =
        CharBuffer.allocate(in.remaining() * (int) Math.ceil(decoder.maxCharsPerByte()));
    decoder.decodeLoop(in, out);
    while (in.hasRemaining()) {
      out.put(mark(in.get()));
    }
    return out.flip().toString();
  }

  public static char mark(int undecoded) {
    return (char) (FIRST_MARK + (undecoded & 0xFF));
  }

  /** The byte that a lone surrogate stands for, or -1 if it is no mark. */
  public static int byteOf(char surrogate) {
    return mark(surrogate) == surrogate ? surrogate & 0xFF : -1;
  }

  @Override
  protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
    while (true) {
      for (; unmarked > 0; unmarked--) {
        if (!out.hasRemaining()) {
          return CoderResult.OVERFLOW;
        }
        out.put(mark(in.get()));
      }
      if (outOfStep) {
        if (!in.hasRemaining()) {
          return CoderResult.UNDERFLOW;
        }
        outOfStep = in.get(in.position()) < 0;
        unmarked = outOfStep ? 1 : 0;
        continue;
      }
      CoderResult result = decoder.decode(in, out, false);
      if (!result.isError()) {
        return result;
      }
      unmarked = faultBytes(in, result.length());
      outOfStep = losesStep && unmarked == 1;
    }
  }

  /**
   * The JDK's decoders may count the next character as part of half a one, which would swallow a
   * line end or a quotation mark. But a fault that ends inside a character puts the rest out of
   * step. So it goes on over printable bytes of its own half of the code table.
   */
  private int faultBytes(ByteBuffer in, int reported) {
    if (unit > 1) {
      return Math.min(unit, reported);
    }
    boolean high = in.get(in.position()) < 0;
    int length = 1;
    for (; length < reported; length++) {
      byte next = in.get(in.position() + length);
      if (high ? next >= 0 : next <= ' ') {
        break;
      }
    }
    return length;
  }

  @Override
  protected void implReset() {
    decoder.reset();
    outOfStep = false;
    unmarked = 0;
  }
}
