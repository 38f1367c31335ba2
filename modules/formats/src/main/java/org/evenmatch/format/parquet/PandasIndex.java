package org.evenmatch.format.parquet;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The index of the data frame that a file was written from.
 *
 * @param unnamed the columns that hold levels without a name, which are the frame's row labels
 * @param range a named index of evenly spaced numbers, which has no column
 */
record PandasIndex(Set<String> unnamed, @Nullable NamedRange range) {
  record NamedRange(String name, long start, long step) {
    String at(long row) {
      return Long.toString(start + step * row);
    }
  }

  static PandasIndex of(JsonNode frame, long rows) {
    Set<String> unnamed = new HashSet<>();
    NamedRange range = null;
    for (JsonNode level : frame.path("index_columns")) {
      if (level.isString() && level.asString().matches("__index_level_[0-9]+__")) {
        unnamed.add(level.asString());
      } else if (level.hasNonNull("name") && !level.get("name").asString().isBlank()) {
        long start = level.path("start").asLong();
        long step = level.path("step").asLong();
        // A tool that drops rows may leave the old range behind, which pandas ignores too.
        if (Math.ceilDiv(level.path("stop").asLong() - start, step) == rows) {
          range = new NamedRange(level.get("name").asString(), start, step);
        }
      }
    }
    return new PandasIndex(unnamed, range);
  }
}
