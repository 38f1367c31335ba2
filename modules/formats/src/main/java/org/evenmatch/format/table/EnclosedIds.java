package org.evenmatch.format.table;

import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.format.chunk.ChunkBuilder;

/** Finds the ids that the lines of one row would have, if they were rows between stray quotes. */
final class EnclosedIds {
  private EnclosedIds() {}

  /** A line may be too wide or too narrow, so its id is sought from both ends. */
  static void report(
      List<String> cells, TableHeader columns, char delimiter, ChunkBuilder records) {
    Pattern cellEnd = Pattern.compile(String.valueOf(delimiter), Pattern.LITERAL);
    int column = columns.idColumn();
    String own = column < cells.size() ? cells.get(column) : "";
    for (String line : QuotedLines.of(cells, delimiter)) {
      String[] parts = cellEnd.split(line, -1);
      int fromEnd = column + parts.length - columns.size();
      int one = column == columns.size() - 1 ? fromEnd : column;
      int other = column == 0 ? 0 : fromEnd;
      int last = parts.length < Math.min(2, columns.size()) ? -1 : parts.length - 1;
      for (int at = Math.max(0, Math.min(one, other));
          at <= Math.min(last, Math.max(one, other));
          at++) {
        String id = parts[at].equals(own) ? null : records.storedId(parts[at]);
        if (id != null) {
          records.sink().enclosed(id);
        }
      }
    }
  }
}
