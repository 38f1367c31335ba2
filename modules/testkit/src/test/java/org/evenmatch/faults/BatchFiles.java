package org.evenmatch.faults;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Writes a batch the ways that users send one. */
final class BatchFiles {
  private BatchFiles() {}

  /**
   * Spreads the rows, in order, over a JSON Lines file, a packed one and, for the last rows, a CSV
   * file.
   */
  static List<Path> write(List<Row> rows, Path folder) throws IOException {
    int lists = rows.size();
    while (lists > 0
        && rows.get(lists - 1).fields().values().stream().allMatch(v -> v.size() < 2)) {
      lists--;
    }
    Path plain =
        Files.write(folder.resolve("1.jsonl"), jsonLines(rows.subList(0, (lists + 1) / 2)));
    Path packed = folder.resolve("2.jsonl.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write(jsonLines(rows.subList((lists + 1) / 2, lists)));
    }
    Path table = folder.resolve("3.csv");
    try (var out = CsvWriter.builder().build(table)) {
      out.writeRecord(Stream.concat(Stream.of("id"), Catalog.FIELDS.stream()).toList());
      for (Row row : rows.subList(lists, rows.size())) {
        Stream<String> cells =
            Catalog.FIELDS.stream()
                .map(f -> String.join("", row.fields().getOrDefault(f, List.of())));
        out.writeRecord(Stream.concat(Stream.of(row.id()), cells).toList());
      }
    }
    return lists > 1
        ? List.of(plain, packed, table)
        : lists == 1 ? List.of(plain, table) : List.of(table);
  }

  static byte[] jsonLines(List<Row> rows) {
    var text = new StringBuilder();
    for (Row row : rows) {
      Map<String, Object> object = new LinkedHashMap<>();
      object.put("id", row.id());
      row.fields()
          .forEach(
              (name, values) -> object.put(name, values.size() == 1 ? values.getFirst() : values));
      text.append(History.JSON.writeValueAsString(object)).append('\n');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
