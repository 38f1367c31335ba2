package org.evenmatch.dataset;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;

/**
 * Gives the rows of one load their digests: the one that its reader made of a row's raw bytes, or
 * else one of its id and all its values. The second kind is never stored.
 */
final class RowDigests {
  /** Stand for the names, and give the fields one order whatever chunk they are in. */
  private final Map<String, Integer> fieldNumbers = new HashMap<>();

  /**
   * Two halves for each row.
   *
   * @param whole whether the chunk has all its fields; if not, a row without a reader's digest gets
   *     zeros
   */
  long[] of(RecordChunk chunk, boolean whole) {
    Column given = chunk.field(KnownRecords.DIGESTS);
    Map<Integer, Column> byNumber = numbered(chunk);
    int[] numbers = byNumber.keySet().stream().mapToInt(Integer::intValue).toArray();
    Column[] columns = byNumber.values().toArray(Column[]::new);
    long[] halves = new long[2 * chunk.rows()];
    ByteWriter content = new ByteWriter();
    for (int row = 0; row < chunk.rows(); row++) {
      if (given.count(row) > 0) {
        int start = given.start(given.rowStarts()[row]);
        halves[2 * row] = ByteReader.longAt(given.bytes(), start);
        halves[2 * row + 1] = ByteReader.longAt(given.bytes(), start + Long.BYTES);
      } else if (whole) {
        spell(row, numbers, columns, content);
        HashValue128 digest = StrongHash.of(content.array(), 0, content.size());
        halves[2 * row] = digest.getMostSignificantBits();
        halves[2 * row + 1] = digest.getLeastSignificantBits();
      }
    }
    return halves;
  }

  /** Each value comes with its field and its length, so no two rows are spelled alike. */
  private static void spell(int row, int[] numbers, Column[] columns, ByteWriter out) {
    out.truncate(0);
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
        out.writeVar(numbers[i]);
        out.writeVar(column.length(value));
        out.writeValue(column.bytes(), column.start(value), column.length(value));
      }
    }
  }

  private synchronized Map<Integer, Column> numbered(RecordChunk chunk) {
    Map<Integer, Column> columns = new TreeMap<>(Map.of(0, chunk.ids()));
    chunk
        .fields()
        .forEach(
            (name, column) ->
                columns.put(
                    fieldNumbers.computeIfAbsent(name, _ -> fieldNumbers.size() + 1), column));
    return columns;
  }
}
