package org.evenmatch.format.whole;

import java.util.List;

/** Makes records from lines such as {@code 245 10$aTitle}. */
public final class WholeRecords {
  public static final String LEADER = "00000nam  2200000 i 4500";

  private WholeRecords() {}

  public static WholeRecord of(String... lines) {
    return of(List.of(lines));
  }

  public static WholeRecord of(List<String> lines) {
    return new WholeRecord(
        LEADER,
        lines.stream()
            .map(
                line ->
                    WholeField.of(line.substring(0, 3), line.substring(4).replace('$', '\u001F')))
            .toList());
  }

  public static List<String> lines(WholeRecord record) {
    return record.fields().stream().map(WholeField::toString).toList();
  }
}
