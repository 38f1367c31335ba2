package org.evenmatch.job;

import java.util.List;

/** How one field adds to a score: the first level that holds, or else {@code otherwise}. */
public record Comparison(String field, List<Level> levels, double otherwise) {
  /** The most levels, so that a level's number fits a signed byte. */
  public static final int MAX_LEVELS = 100;

  /** A condition and the weight that it gives. */
  public record Level(Condition condition, double weight) {}
}
