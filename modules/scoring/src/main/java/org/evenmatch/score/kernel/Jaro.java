package org.evenmatch.score.kernel;

/** The arithmetic of Jaro-Winkler, in the order that fixes its rounding. */
public final class Jaro {
  /** The longest prefix that earns a bonus. */
  public static final int MAX_PREFIX = 4;

  private static final double BONUS_FROM = 0.7 - 1e-9;

  private Jaro() {}

  public static int window(int longer) {
    return Math.max(0, longer / 2 - 1);
  }

  public static double similarity(int matches, int outOfOrder, int left, int right, int prefix) {
    if (matches == 0) {
      return 0;
    }
    double m = matches;
    int transpositions = outOfOrder / 2;
    return withBonus((m / left + m / right + (m - transpositions) / m) / 3, prefix);
  }

  static double withBonus(double jaro, int prefix) {
    return jaro < BONUS_FROM ? jaro : jaro + Math.min(prefix, MAX_PREFIX) * 0.1 * (1 - jaro);
  }

  /** The least Jaro that the prefix bonus can lift to {@code similarity}, up to rounding. */
  public static double leastFor(double similarity, int prefix) {
    double bonus = Math.min(prefix, MAX_PREFIX) * 0.1;
    return Math.min(similarity, Math.max(BONUS_FROM, (similarity - bonus) / (1 - bonus)));
  }
}
