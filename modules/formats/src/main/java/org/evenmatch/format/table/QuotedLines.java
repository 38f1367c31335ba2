package org.evenmatch.format.table;

import java.util.List;

/**
 * The rule for a row whose quotes span lines. They may be text, if one value starts with a
 * quotation mark and one in a later row ends with an inch mark. The same bytes are then also one
 * record of RFC 4180, so only the caller can say which is meant (journal/one-rule-for-quotes.md).
 */
public final class QuotedLines {
  public static final String REMEDY =
      "if they are rows, add --format plain-tsv, which reads quotes as text with any delimiter;"
          + " if they are one value, add --format quoted-csv";

  private QuotedLines() {}

  /** The lines of the row with these cells. */
  static List<String> of(List<String> cells, char delimiter) {
    // A value's last line end starts a line too, which holds the closing quote.
    return List.of(String.join(String.valueOf(delimiter), cells).split("\r\n?|\n", -1));
  }

  /** Whether any line but the first has delimiters enough for a row of the header's width. */
  static boolean mayBeRows(List<String> lines, int width, char delimiter) {
    return lines.stream()
        .skip(1)
        .anyMatch(line -> line.chars().filter(c -> c == delimiter).count() >= width - 1);
  }
}
