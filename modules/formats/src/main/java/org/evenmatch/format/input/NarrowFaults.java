package org.evenmatch.format.input;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;

/**
 * A decoder whose every fault is one code unit long. The JDK's count the next character as part of
 * half a one, which would swallow a line end or a quotation mark.
 */
final class NarrowFaults extends CharsetDecoder {
  private final CharsetDecoder decoder;
  private final int unit;

  private NarrowFaults(CharsetDecoder decoder) {
    super(decoder.charset(), decoder.averageCharsPerByte(), decoder.maxCharsPerByte());
    this.decoder = decoder;
    String name = decoder.charset().name();
    unit = name.contains("UTF-32") ? 4 : name.contains("UTF-16") ? 2 : 1;
  }

  /** UTF-8's own decoder never takes a sound byte into a fault. */
  static CharsetDecoder decoder(Charset charset) {
    CharsetDecoder decoder = charset.newDecoder();
    return charset.equals(StandardCharsets.UTF_8) ? decoder : new NarrowFaults(decoder);
  }

  @Override
  protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
    CoderResult result = decoder.decode(in, out, false);
    return result.isError()
        ? CoderResult.malformedForLength(Math.min(unit, result.length()))
        : result;
  }

  @Override
  protected void implReset() {
    decoder.reset();
  }
}
