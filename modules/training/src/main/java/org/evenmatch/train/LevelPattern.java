package org.evenmatch.train;

/**
 * What training knows of some like pairs.
 *
 * @param levels for each comparison, the level that holds. {@code else} counts as the last level,
 *     and a missing field is negative.
 * @param rule the blocking rule that gave the pairs
 * @param weight how many pairs it stands for
 */
record LevelPattern(int[] levels, int rule, boolean sameSource, double weight) {
  static final int NO_RULE = -1;

  /** Adds up the entries of its levels in a table by comparison and level. */
  double sum(double[][] table) {
    double sum = 0;
    for (int c = 0; c < levels.length; c++) {
      sum += levels[c] < 0 ? 0 : table[c][levels[c]];
    }
    return sum;
  }

  /** Adds an amount to each of those entries. */
  void count(double[][] table, double amount) {
    for (int c = 0; c < levels.length; c++) {
      if (levels[c] >= 0) {
        table[c][levels[c]] += amount;
      }
    }
  }

  LevelPattern weighing(double other) {
    return new LevelPattern(levels, rule, sameSource, other);
  }
}
