package org.evenmatch.format.parquet;

import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import tools.jackson.databind.json.JsonMapper;

/**
 * Parquet has no types for durations, periods and time zones. pandas, Polars and Arrow store bare
 * integers, and their meaning in an Arrow schema in the file's metadata.
 */
final class ArrowHints {
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  private final Map<Integer, ColumnHint> hints = new HashMap<>();
  private final int columns;
  private int leaves;

  private ArrowHints(int columns) {
    this.columns = columns;
  }

  /** The hints of the leaf columns that have one, by their index. */
  static Map<Integer, ColumnHint> of(Map<String, String> metadata, int columns) {
    String encoded = metadata.get("ARROW:schema");
    if (encoded == null) {
      return Map.of();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
    // The message follows its length, and in all but the oldest files a marker before that.
    bytes.position(bytes.getInt(0) == -1 ? 8 : 4);
    Schema schema = new Schema();
    Message.getRootAsMessage(bytes).header(schema);
    ArrowHints found = new ArrowHints(columns);
    for (int i = 0; i < schema.fieldsLength() && found.leaves <= columns; i++) {
      found.visit(schema.fields(i), 1);
    }
    // A tool that drops columns may leave the old schema behind.
    return found.leaves == columns ? found.hints : Map.of();
  }

  private void visit(Field field, int depth) {
    hint(field).ifPresent(hint -> hints.put(leaves, hint));
    if (field.childrenLength() == 0 || depth > 2 * InputLimits.NESTING) {
      leaves++;
      return;
    }
    for (int i = 0; i < field.childrenLength() && leaves <= columns; i++) {
      visit(field.children(i), depth + 1);
    }
  }

  private static Optional<ColumnHint> hint(Field field) {
    if (field.typeType() == Type.Duration) {
      Duration type = new Duration();
      field.type(type);
      return Optional.of(new ColumnHint.DurationUnit(UNITS.get(type.unit())));
    }
    if (field.typeType() == Type.Timestamp) {
      Timestamp type = new Timestamp();
      field.type(type);
      return Optional.ofNullable(type.timezone())
          .filter(zone -> !zone.isEmpty())
          .map(zone -> zone(field.name(), zone));
    }
    Map<String, String> notes = new HashMap<>();
    for (int i = 0; i < field.customMetadataLength(); i++) {
      notes.put(field.customMetadata(i).key(), field.customMetadata(i).value());
    }
    if (!"pandas.period".equals(notes.get("ARROW:extension:name"))) {
      return Optional.empty();
    }
    String about = notes.getOrDefault("ARROW:extension:metadata", "");
    return Optional.of(
        ColumnHint.PeriodText.of(
            field.name(), JsonMapper.shared().readTree(about).path("freq").asString("")));
  }

  static ColumnHint.DisplayZone zone(String column, String name) {
    try {
      return new ColumnHint.DisplayZone(
          name.equalsIgnoreCase("UTC") ? ZoneOffset.UTC : ZoneId.of(name, ZoneId.SHORT_IDS));
    } catch (DateTimeException _) {
      throw new BadRecord(
          "the column '%s' has the unknown time zone '%s'; convert it to another zone or to text"
              .formatted(column, name));
    }
  }
}
