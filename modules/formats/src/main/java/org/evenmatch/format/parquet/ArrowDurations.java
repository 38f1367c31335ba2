package org.evenmatch.format.parquet;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.evenmatch.format.InputLimits;

/**
 * Parquet has no type for durations. pandas, Polars and Arrow store them as bare integers, and
 * their unit in an Arrow schema in the file's metadata.
 */
final class ArrowDurations {
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  private final Map<Integer, ChronoUnit> units = new HashMap<>();
  private final int columns;
  private int leaves;

  private ArrowDurations(int columns) {
    this.columns = columns;
  }

  /** The units of the leaf columns that hold durations, by their index. */
  static Map<Integer, ChronoUnit> of(Map<String, String> metadata, int columns) {
    String encoded = metadata.get("ARROW:schema");
    if (encoded == null) {
      return Map.of();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
    // The message follows its length, and in all but the oldest files a marker before that.
    bytes.position(bytes.getInt(0) == -1 ? 8 : 4);
    Schema schema = new Schema();
    Message.getRootAsMessage(bytes).header(schema);
    ArrowDurations found = new ArrowDurations(columns);
    for (int i = 0; i < schema.fieldsLength() && found.leaves <= columns; i++) {
      found.visit(schema.fields(i), 1);
    }
    // A tool that drops columns may leave the old schema behind.
    return found.leaves == columns ? found.units : Map.of();
  }

  private void visit(Field field, int depth) {
    if (field.typeType() == Type.Duration) {
      Duration type = new Duration();
      field.type(type);
      units.put(leaves, UNITS.get(type.unit()));
    }
    if (field.childrenLength() == 0 || depth > 2 * InputLimits.NESTING) {
      leaves++;
      return;
    }
    for (int i = 0; i < field.childrenLength() && leaves <= columns; i++) {
      visit(field.children(i), depth + 1);
    }
  }
}
