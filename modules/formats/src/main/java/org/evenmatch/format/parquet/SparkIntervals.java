package org.evenmatch.format.parquet;

import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Spark stores intervals as bare integers, and their types in a schema in the file's metadata. */
final class SparkIntervals {
  static final String SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

  private SparkIntervals() {}

  /** The units of the leaf columns that hold intervals, by their index. */
  static Map<Integer, ColumnHint> of(Map<String, String> metadata, int columns) {
    String schema = metadata.getOrDefault(SCHEMA, "");
    if (!schema.contains("\"interval ")) {
      return Map.of();
    }
    List<String> types = leaves(JsonMapper.shared().readTree(schema)).toList();
    Map<Integer, ColumnHint> units = new HashMap<>();
    // A tool that drops columns may leave the old schema behind.
    for (int i = 0; i < columns && types.size() == columns; i++) {
      if (types.get(i).matches("interval (year|month).*")) {
        units.put(i, new ColumnHint.DurationUnit(ChronoUnit.MONTHS));
      } else if (types.get(i).startsWith("interval ")) {
        units.put(i, new ColumnHint.DurationUnit(ChronoUnit.MICROS));
      }
    }
    return units;
  }

  private static Stream<String> leaves(JsonNode type) {
    if (type.isString()) {
      return Stream.of(type.asString());
    }
    return Stream.concat(
            type.path("fields").valueStream().map(field -> field.path("type")),
            Stream.of("elementType", "keyType", "valueType", "sqlType")
                .filter(type::has)
                .map(type::get))
        .flatMap(SparkIntervals::leaves);
  }
}
