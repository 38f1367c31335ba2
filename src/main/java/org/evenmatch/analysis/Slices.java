package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Cuts a chunk into short runs of rows, whose derived fields and keys stay small and in cache. */
final class Slices {
  /** At 1,000 keys a record, these have 10 MB of keys. */
  private static final int ROWS = 512;

  private static final long BYTES = 256 << 10;

  private Slices() {}

  static void of(RecordChunk chunk, Consumer<RecordChunk> slices) {
    long bytes = 1 + chunk.fields().values().stream().mapToLong(Column::byteSize).sum();
    int rows = Math.clamp(BYTES * chunk.rows() / bytes, 1, ROWS);
    for (int from = 0; from < chunk.rows(); from += rows) {
      int to = Math.min(chunk.rows(), from + rows);
      Map<String, Column> fields = new HashMap<>();
      for (Map.Entry<String, Column> field : chunk.fields().entrySet()) {
        fields.put(field.getKey(), rows(field.getValue(), from, to));
      }
      slices.accept(new RecordChunk(rows(chunk.ids(), from, to), fields, new BitSet()));
    }
  }

  private static Column rows(Column column, int from, int to) {
    int first = column.rowStarts()[from];
    int end = column.rowStarts()[to];
    return new Column(
        to - from,
        fromZero(column.rowStarts(), from, to),
        fromZero(column.valueStarts(), first, end),
        Arrays.copyOfRange(column.bytes(), column.start(first), column.start(end)));
  }

  private static int[] fromZero(int[] starts, int first, int last) {
    int[] shifted = Arrays.copyOfRange(starts, first, last + 1);
    int shift = starts[first];
    for (int i = 0; i < shifted.length; i++) {
      shifted[i] -= shift;
    }
    return shifted;
  }
}
