package org.evenmatch.format.parquet;

import java.util.HashMap;
import java.util.Map;
import org.evenmatch.format.chunk.HivePartitions;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a file's metadata tells of the data frame that it was written from.
 *
 * @param types those of its columns of text, fractions or times, which may have become folders
 */
record PandasFrame(PandasIndex index, Map<String, HivePartitions.Type> types) {
  /** Python writes NaN in a frame's attributes as it is. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  static PandasFrame of(Map<String, String> metadata, long rows) {
    JsonNode frame = JSON.readTree(metadata.getOrDefault("pandas", ""));
    Map<String, HivePartitions.Type> types = new HashMap<>();
    for (JsonNode column : frame.path("columns")) {
      String name = column.path("field_name").asString("");
      String zone = column.path("metadata").path("timezone").asString("");
      if (column.path("pandas_type").asString("").equals("unicode")
          || column.path("numpy_type").asString("").startsWith("str")) {
        types.put(name, HivePartitions.Type.TEXT);
      } else if (!zone.isEmpty()) {
        types.put(
            name,
            text -> HivePartitions.Type.zoned(ArrowHints.zone(name, zone).zone()).value(text));
      } else if (column.path("pandas_type").asString("").matches("float[0-9]*|decimal|datetime")) {
        types.put(name, HivePartitions.Type.TYPED);
      }
    }
    return new PandasFrame(PandasIndex.of(frame, rows), types);
  }
}
