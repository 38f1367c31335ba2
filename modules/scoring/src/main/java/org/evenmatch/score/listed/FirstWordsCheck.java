package org.evenmatch.score.listed;

import java.util.Arrays;

/** Whether one value is the other, or starts with it and a space. */
final class FirstWordsCheck extends ValueCheck {
  FirstWordsCheck(PairWindow window, Field field) {
    super(window, field);
  }

  @Override
  long decide(long pairs) {
    long same = same(pairs);
    long holding = same;
    long lists = field.several(pairs & ~same);
    for (long rest = pairs & ~same & ~lists; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      if (holds(field.first(window.left[pair]), field.first(window.right[pair]))) {
        holding |= 1L << pair;
      }
    }
    return holding | tryAll(lists);
  }

  @Override
  boolean holds(int one, int other) {
    byte[] bytes = field.bytes;
    int[] starts = field.starts;
    int length = Math.min(starts[one + 1] - starts[one], starts[other + 1] - starts[other]);
    int end = starts[one] + length;
    int otherEnd = starts[other] + length;
    return bytes[end - 1] == bytes[otherEnd - 1]
        && (end == starts[one + 1] || bytes[end] == ' ')
        && (otherEnd == starts[other + 1] || bytes[otherEnd] == ' ')
        && Arrays.equals(bytes, starts[one], end, bytes, starts[other], otherEnd);
  }
}
