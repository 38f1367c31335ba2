package org.evenmatch.base;

import java.util.Arrays;

/** Optimal prefix codes of limited length. */
public final class Huffman {
  private static final int SYMBOL_BITS = 21;

  private Huffman() {}

  /**
   * The length of each symbol's code, by the package-merge algorithm. A symbol of weight 0 gets no
   * code, and a sole one gets one bit.
   *
   * @param weights fewer than 2^21, each below 2^42
   * @param mostBits enough to tell the symbols apart
   */
  public static byte[] lengths(long[] weights, int mostBits) {
    long[] sorted = new long[weights.length];
    int count = 0;
    for (int symbol = 0; symbol < weights.length; symbol++) {
      sorted[count] = weights[symbol] << SYMBOL_BITS | symbol;
      count += weights[symbol] > 0 ? 1 : 0;
    }
    Arrays.sort(sorted, 0, count);
    boolean[][] isSymbol = new boolean[mostBits][2 * count];
    long[] items = new long[0];
    for (boolean[] level : isSymbol) {
      items = merge(sorted, count, items, level);
    }
    byte[] lengths = new byte[weights.length];
    int chosen = count == 1 ? 1 : 2 * count - 2;
    for (int level = mostBits - 1; chosen > 0; level--) {
      int symbols = 0;
      for (int item = 0; item < chosen; item++) {
        if (isSymbol[level][item]) {
          lengths[(int) sorted[symbols++] & ((1 << SYMBOL_BITS) - 1)]++;
        }
      }
      chosen = 2 * (chosen - symbols);
    }
    return lengths;
  }

  /** The canonical code of each symbol, with its first bit lowest. */
  public static int[] codes(byte[] lengths) {
    int[] next = new int[Integer.SIZE];
    for (byte length : lengths) {
      next[length + 1]++;
    }
    next[1] = 0;
    for (int length = 2; length < next.length; length++) {
      next[length] = (next[length] + next[length - 1]) << 1;
    }
    int[] codes = new int[lengths.length];
    for (int symbol = 0; symbol < codes.length; symbol++) {
      int length = lengths[symbol];
      codes[symbol] = length == 0 ? 0 : Integer.reverse(next[length]++) >>> -length;
    }
    return codes;
  }

  /** Merges the symbols with the pairs of the last level's items, lightest first. */
  private static long[] merge(long[] sorted, int count, long[] items, boolean[] isSymbol) {
    long[] merged = new long[count + items.length / 2];
    for (int at = 0, symbol = 0, item = 0; at < merged.length; at++) {
      long pair = item + 1 < items.length ? items[item] + items[item + 1] : Long.MAX_VALUE;
      isSymbol[at] = symbol < count && sorted[symbol] >>> SYMBOL_BITS <= pair;
      merged[at] = isSymbol[at] ? sorted[symbol++] >>> SYMBOL_BITS : pair;
      item += isSymbol[at] ? 0 : 2;
    }
    return merged;
  }
}
