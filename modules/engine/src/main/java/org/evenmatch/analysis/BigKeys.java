package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.analysis.change.KeyHashes;
import org.evenmatch.job.Keys;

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

  /** The {@link KeyHashes} of some keys. */
  public int[] hashes(Collection<Key> keys, int numberedKeys) {
    Index index = new Index();
    return keys.stream()
        .mapToInt(key -> KeyHashes.of(key.low(), index.find(key.high(), key.low()), numberedKeys))
        .toArray();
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

    /** The {@link KeyHashes} of so many rows' keys. */
    int[] hashes(Keys keys, int rows, int numberedKeys) {
      int[] hashes = new int[keys.rowStarts()[rows]];
      for (int key = 0; key < hashes.length; key++) {
        long keyLow = keys.low()[key];
        hashes[key] = KeyHashes.of(keyLow, find(keys.high()[key], keyLow), numberedKeys);
      }
      return hashes;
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
