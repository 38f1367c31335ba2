package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The keys whose blocks are split. They own their pairs before all other keys, in this order, so
 * their blocks can be planned without knowing any other. A key's position is its number.
 */
public record BigKeys(long[] high, long[] low) {
  public static final BigKeys NONE = new BigKeys(new long[0], new long[0]);

  public int size() {
    return high.length;
  }

  public Key get(int number) {
    return new Key(high[number], low[number]);
  }

  /** These keys and then the others. Pairs that these own stay theirs. */
  public BigKeys plus(List<Key> others) {
    return new BigKeys(
        LongStream.concat(Arrays.stream(high), others.stream().mapToLong(Key::high)).toArray(),
        LongStream.concat(Arrays.stream(low), others.stream().mapToLong(Key::low)).toArray());
  }

  /** Finds keys' numbers. Nearly every look-up misses, so the table is sparse. */
  final class Index {
    private final int[] slots = new int[Integer.highestOneBit(size() + 1) * 32];

    Index() {
      for (int number = 0; number < size(); number++) {
        slots[slot(high[number], low[number])] = number + 1;
      }
    }

    /** The key's number, or -1. */
    int find(long keyHigh, long keyLow) {
      return slots[slot(keyHigh, keyLow)] - 1;
    }

    private int slot(long keyHigh, long keyLow) {
      int mask = slots.length - 1;
      int slot = (int) keyLow & mask;
      while (slots[slot] != 0
          && (low[slots[slot] - 1] != keyLow || high[slots[slot] - 1] != keyHigh)) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }
  }
}
