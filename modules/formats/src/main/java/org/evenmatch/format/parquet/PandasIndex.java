package org.evenmatch.format.parquet;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The index of the data frame that a file was written from.
 *
 * @param unnamed the columns that hold levels without a name, which are the frame's row labels
 * @param range a named index of evenly spaced numbers, which has no column
 */
record PandasIndex(Set<String> unnamed, @Nullable NamedRange range) {
  /** Python writes NaN in a frame's attributes as it is. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  record NamedRange(String name, long start, long step) {
    String at(long row) {
      return Long.toString(start + step * row);
    }
  }

  static PandasIndex of(Map<String, String> metadata, long rows) {
    Set<String> unnamed = new HashSet<>();
    NamedRange range = null;
    for (JsonNode level :
        JSON.readTree(metadata.getOrDefault("pandas", "")).path("index_columns")) {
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
