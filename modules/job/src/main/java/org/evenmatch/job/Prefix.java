package org.evenmatch.job;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;

/** Keeps a value's first code points. */
record Prefix(int codePoints) implements Normalizer {
  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
    results.add(utf8, offset, length(utf8, offset, length, codePoints));
  }

  @Override
  public Column applyToAll(Column input) {
    if (Normalizer.hasLists(input)) {
      return Normalizer.super.applyToAll(input);
    }
    int[] starts = new int[input.values() + 1];
    ByteWriter out =
        new ByteWriter((int) Math.min(input.byteSize(), 3L * input.values() * codePoints / 2) + 32);
    byte[] bytes = input.bytes();
    for (int value = 0; value < input.values(); value++) {
      int start = input.start(value);
      out.writeValue(bytes, start, length(bytes, start, input.length(value), codePoints));
      starts[value + 1] = out.size();
    }
    return Normalizer.withValues(input, starts, out.array());
  }

  /** The bytes in a value's first code points. */
  static int length(byte[] utf8, int offset, int length, int codePoints) {
    int left = codePoints;
    for (int at = 0; at < length; at += Long.BYTES) {
      long word = ByteReader.paddedLongAt(utf8, offset + at);
      long leads = (~word | word << 1) & ByteScan.TOP_BITS;
      if (Long.bitCount(leads) > left) {
        // Byte i of the product counts the leads up to i, and has its top bit if they are too many.
        long past = (((leads >>> 7) + 0x7F - left) * (ByteScan.TOP_BITS >>> 7)) & ByteScan.TOP_BITS;
        return Math.min(length, at + (Long.numberOfTrailingZeros(past) >>> 3));
      }
      left -= Long.bitCount(leads);
    }
    return length;
  }
}
