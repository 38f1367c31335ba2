package org.evenmatch.analysis;

import java.util.Arrays;

/** Finds the best lengths of a prefix code up to a limit, by the package-merge algorithm. */
final class CodeLengths {
  private CodeLengths() {}

  /** Takes each symbol's weight. Symbols of weight 0 get no code, and nor does a lone one. */
  static byte[] of(long[] weights, int mostBits) {
    long[] sorted = new long[weights.length];
    int count = 0;
    for (int symbol = 0; symbol < weights.length; symbol++) {
      if (weights[symbol] > 0) {
        sorted[count++] = weights[symbol] * weights.length + symbol;
      }
    }
    Arrays.sort(sorted, 0, count);
    int[][] leavesBefore = new int[mostBits][];
    long[] level = {};
    for (int depth = 0; depth < mostBits; depth++) {
      int packages = level.length / 2;
      long[] merged = new long[count + packages];
      leavesBefore[depth] = new int[merged.length + 1];
      for (int item = 0, leaf = 0; item < merged.length; item++) {
        int next = item - leaf;
        long packed = next < packages ? level[2 * next] + level[2 * next + 1] : Long.MAX_VALUE;
        boolean isLeaf = leaf < count && sorted[leaf] / weights.length <= packed;
        merged[item] = isLeaf ? sorted[leaf++] / weights.length : packed;
        leavesBefore[depth][item + 1] = leaf;
      }
      level = merged;
    }
    byte[] lengths = new byte[weights.length];
    for (int depth = mostBits - 1, taken = 2 * count - 2; taken > 0; depth--) {
      int leaves = leavesBefore[depth][taken];
      for (int leaf = 0; leaf < leaves; leaf++) {
        lengths[(int) (sorted[leaf] % weights.length)]++;
      }
      taken = 2 * (taken - leaves);
    }
    return lengths;
  }
}
