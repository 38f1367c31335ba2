package org.evenmatch.score;

import java.util.Arrays;

/**
 * The positions at which each group stands in a list, as chains. Most groups have just one.
 *
 * @param first each group's first position
 * @param next for each position the next of its group, or -1
 */
record Positions(short[] first, short[] next) {
  static Positions of(int groupCount, int[] groups) {
    short[] first = new short[groupCount];
    short[] next = new short[groups.length];
    Arrays.fill(first, (short) -1);
    for (int position = groups.length - 1; position >= 0; position--) {
      next[position] = first[groups[position]];
      first[groups[position]] = (short) position;
    }
    return new Positions(first, next);
  }

  long heapBytes() {
    return 2L * (first.length + next.length);
  }
}
