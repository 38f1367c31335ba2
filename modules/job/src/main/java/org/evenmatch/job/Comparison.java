package org.evenmatch.job;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one field adds to a score: the first level that holds, or else {@code otherwise}. */
public record Comparison(String field, List<Level> levels, double otherwise) {
  /** The most levels, so that a level's number fits a signed byte. */
  public static final int MAX_LEVELS = 100;

  /** A condition and its weight. It tests {@code otherField}, or else the comparison's field. */
  public record Level(Condition condition, double weight, @Nullable String otherField) {
    public Level(Condition condition, double weight) {
      this(condition, weight, null);
    }
  }

  public String fieldOf(Level level) {
    return level.otherField() == null ? field : level.otherField();
  }

  /** The comparison's own field, and then the others that its levels test, each once. */
  public List<String> fields() {
    return Stream.concat(Stream.of(field), levels.stream().map(this::fieldOf)).distinct().toList();
  }
}
