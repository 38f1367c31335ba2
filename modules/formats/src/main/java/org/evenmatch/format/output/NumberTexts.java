package org.evenmatch.format.output;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** The shortest text that reads back as the same double, kept for the few values that recur. */
final class NumberTexts {
  private static final int BITS = 12;

  private final long[] numbers = new long[1 << BITS];
  private final @Nullable String[] texts = new String[1 << BITS];

  String of(double number) {
    long bits = Double.doubleToRawLongBits(number);
    int slot = (int) (HashCommon.murmurHash3(bits) >>> (Long.SIZE - BITS));
    String text = texts[slot];
    if (text == null || numbers[slot] != bits) {
      text = Double.toString(number);
      numbers[slot] = bits;
      texts[slot] = text;
    }
    return text;
  }
}
