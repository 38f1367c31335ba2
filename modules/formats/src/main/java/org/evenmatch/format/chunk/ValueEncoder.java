package org.evenmatch.format.chunk;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;

/** Turns values into UTF-8, and rejects text that is too long or not well formed. */
final class ValueEncoder {
  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
  private ByteBuffer encoded = ByteBuffer.allocate(1024);

  boolean canEncode(String text) {
    return encoder.reset().canEncode(text);
  }

  /** The bytes reach up to the position of the buffer, which the next call reuses. */
  ByteBuffer encode(String field, char[] chars, int start, int length) {
    if (encoded.capacity() < 3L * length && encoded.capacity() < InputLimits.RECORD_BYTES) {
      encoded = ByteBuffer.allocate((int) Math.min(6L * length, InputLimits.RECORD_BYTES));
    }
    CoderResult result =
        encoder.reset().encode(CharBuffer.wrap(chars, start, length), encoded.clear(), true);
    if (result.isOverflow()) {
      throw BadRecord.tooLarge();
    }
    // A lone surrogate is the mark of undecodable bytes, or half of an escaped character.
    if (result.isError()) {
      throw BadRecord.badText("the field '" + field + "'");
    }
    return encoded;
  }
}
