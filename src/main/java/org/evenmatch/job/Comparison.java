package org.evenmatch.job;

import java.util.List;

/** How one field adds to a score: the first level that holds, or else {@code otherwise}. */
public record Comparison(String field, List<Level> levels, double otherwise) {
  /** A condition and the weight that it gives. */
  public record Level(Condition condition, double weight) {}
}
