package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.base.Waits;

/** Whether one value is the other, or starts with it and a space. */
final class FirstWordsCheck extends PairCheck {
  FirstWordsCheck(Batch batch, int field) {
    super(batch, field);
  }

  @Override
  long decide(long pairs, long same) {
    int[] numbers = batch.numbers(field);
    long holding = same;
    for (long rest = pairs & ~same; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      holding |= holds(numbers[batch.left[pair]], numbers[batch.right[pair]]) ? 1L << pair : 0;
    }
    return holding;
  }

  private boolean holds(int one, int other) {
    byte[] bytes = lists.bytes(one);
    byte[] otherBytes = lists.bytes(other);
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    for (int a = lists.first(one); a < lists.end(one); a++) {
      Waits.checkInterrupt();
      for (int b = lists.first(other); b < lists.end(other); b++) {
        if (holds(
            bytes, starts[a], starts[a + 1], otherBytes, otherStarts[b], otherStarts[b + 1])) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean holds(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int length = Math.min(aTo - aFrom, bTo - bFrom);
    int aEnd = aFrom + length;
    int bEnd = bFrom + length;
    return a[aEnd - 1] == b[bEnd - 1]
        && (aEnd == aTo || a[aEnd] == ' ')
        && (bEnd == bTo || b[bEnd] == ' ')
        && Arrays.equals(a, aFrom, aEnd, b, bFrom, bEnd);
  }
}
