package org.evenmatch.score.sliced;

/**
 * The pairs of a sweep, in which each text meets the lanes that are no longer. Both are numbered by
 * rising length.
 */
public interface Pairs {
  /** Whether this pair is the sweep's. It then has all with later texts and earlier lanes. */
  boolean has(int text, int lane);

  /** Whether the lengths allow a level. If not, neither do later texts or earlier lanes. */
  boolean inReach(int text, int lane);

  /** Reports a level for a text with the lane {@code firstLane + b} for each set bit b. */
  void add(int text, int firstLane, long lanes, int level);

  /** Compares one pair by other means. */
  void compare(int text, int lane);

  /** Compares some lanes with all texts from {@code firstText} on by other means. */
  void compare(int firstText, int firstLane, int endLane);
}
