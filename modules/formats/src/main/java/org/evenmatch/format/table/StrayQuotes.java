package org.evenmatch.format.table;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.evenmatch.record.Text;

/**
 * Judges a row with a quoted value of several lines. Its quotes may be text, if one value starts
 * with a quotation mark and one in a later row ends with an inch mark.
 *
 * <p>These rules are frozen. The same bytes are also one record of RFC 4180, so every further rule
 * trades one error for another (journal/stray-quotes.md). A row that fits the header as it is
 * quoted is never split: it is one record, or its file is refused.
 *
 * <p>A <i>whole row</i> is a line with as many values as the header. A comma or semicolon before
 * one space and more text counts as prose, and makes no whole row. The first of these rules that
 * applies decides:
 *
 * <ul>
 *   <li>tabs or {@code |}, and quotes that open and close in whole rows, while the quoted reading
 *       would not fit the header: The quotes are text, and all the rows are read.
 *   <li>quotes that open and close in whole rows: refused
 *   <li>quotes that enclose whole rows, and that open or close in a whole row: refused
 *   <li>quotes that enclose ten whole rows: refused
 *   <li>no doubled quote, and every record that needs its quotes spans three successive lines with
 *       the header's number of delimiters: refused
 *   <li>any other quoted value of several lines: one value, as RFC 4180 says
 * </ul>
 */
final class StrayQuotes {
  enum Verdict {
    ONE_ROW,
    SEVERAL_ROWS,
    UNCLEAR
  }

  /** A space, or a quote that a writer has doubled, as in JSON. */
  private static final Pattern UNLIKE_AN_ID = Pattern.compile(" |\"\".");

  /** So many whole rows between the quotes put them in doubt, whatever their own rows are like. */
  private static final int MANY_ROWS = 10;

  /** Whether ordinary text has the delimiter, so that lines which look like rows prove nothing. */
  private final boolean inProse;

  /** Whether a delimiter before one space and more text is punctuation. More spaces pad a cell. */
  private final boolean punctuates;

  private final char delimiter;
  private final Pattern between;

  StrayQuotes(char delimiter) {
    this.delimiter = delimiter;
    inProse = isInProse(delimiter);
    punctuates = inProse && delimiter != ' ';
    String quoted = Pattern.quote(String.valueOf(delimiter));
    between = Pattern.compile(quoted + (punctuates ? "(?! [^ " + quoted + "])" : ""));
  }

  char delimiter() {
    return delimiter;
  }

  static boolean isInProse(char delimiter) {
    return delimiter != '\t' && delimiter != '|';
  }

  /** Whether this byte inside a pair of quotes could be the end of a cell. */
  boolean endsCell(byte[] bytes, int at) {
    if (bytes[at] != delimiter) {
      return false;
    }
    if (!punctuates || bytes[at + 1] != ' ') {
      return true;
    }
    byte next = bytes[at + 2];
    return next == ' ' || next == delimiter || next == '\n' || next == '\r';
  }

  /**
   * The rows that the cells make if the quotes around several lines are text.
   *
   * @param multiline the quoted cells that have several lines
   */
  List<List<String>> lines(List<String> cells, BitSet multiline) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(new ArrayList<>());
    for (int i = 0; i < cells.size(); i++) {
      if (!multiline.get(i)) {
        rows.getLast().add(cells.get(i));
        continue;
      }
      String written = '"' + cells.get(i).replace("\"", "\"\"") + '"';
      for (String line : written.lines().toList()) {
        Collections.addAll(rows.getLast(), between.split(line, -1));
        rows.add(new ArrayList<>());
      }
      rows.removeLast();
    }
    return rows;
  }

  /** Chooses between a row's cells and their {@link #lines}. */
  Verdict judge(TableHeader columns, List<String> cells, List<List<String>> lines) {
    List<List<String>> inner =
        lines.subList(1, lines.size() - 1).stream().filter(line -> !isBlank(line)).toList();
    Verdict verdict = byEnds(columns, cells, lines, inner);
    // A long text has some lines of any width, so width alone counts only between two such rows.
    boolean betweenRows = isWide(columns, lines.getFirst()) && isWide(columns, lines.getLast());
    long rows =
        inner.stream()
            .filter(line -> isWide(columns, line) && !isPhrase(columns, line, false))
            .filter(line -> betweenRows || isRow(columns, line, cells))
            .count();
    return verdict == Verdict.ONE_ROW
            && rows >= MANY_ROWS
            && (columns.size() > 2 || 2 * rows >= inner.size())
        ? Verdict.UNCLEAR
        : verdict;
  }

  private Verdict byEnds(
      TableHeader columns, List<String> cells, List<List<String>> lines, List<List<String>> inner) {
    boolean opens =
        lines.getFirst().size() == columns.size() && !isPhrase(columns, lines.getFirst(), true);
    boolean closes = isRow(columns, lines.getLast(), cells);
    long whole =
        inner.stream()
            .filter(
                line -> isRow(columns, line, cells) && !isPhrase(columns, line, opens && closes))
            .count();
    if (cells.size() != columns.size()) {
      if (opens && closes && !inProse) {
        return Verdict.SEVERAL_ROWS;
      }
      return whole + (opens ? 1 : 0) + (closes ? 1 : 0) >= 2 ? Verdict.UNCLEAR : Verdict.ONE_ROW;
    }
    if ((!opens && !closes) || (inProse && 2 * whole < inner.size())) {
      return Verdict.ONE_ROW;
    }
    // Any value in the last column opens in a whole row, and any in the first closes in one.
    int telling =
        (opens && !lines.getFirst().getLast().startsWith("\"") ? 1 : 0)
            + (closes && !lines.getLast().getFirst().endsWith("\"") ? 1 : 0);
    if (!opens || !closes) {
      return whole + telling >= 2 ? Verdict.UNCLEAR : Verdict.ONE_ROW;
    }
    return Verdict.UNCLEAR;
  }

  /** Whether it has a row's width, and is no line of JSON. */
  private static boolean isWide(TableHeader columns, List<String> line) {
    return line.size() == columns.size() && !line.get(columns.idColumn()).contains("\"\"");
  }

  /** In prose, as in "It costs 1,000", what would be the id must also look like the row's own. */
  private boolean isRow(TableHeader columns, List<String> line, List<String> cells) {
    int id = columns.idColumn();
    return line.size() == columns.size()
        && !(inProse
            && id < cells.size()
            && UNLIKE_AN_ID.matcher(line.get(id)).find()
            && !UNLIKE_AN_ID.matcher(cells.get(id)).find());
  }

  /**
   * Whether it is one value and one comma, as a line of an address or a list. Between two whole
   * rows, a lone id is a row too.
   */
  private boolean isPhrase(TableHeader columns, List<String> line, boolean betweenRows) {
    return inProse
        && line.size() == 2
        && line.stream().anyMatch(Text::isBlank)
        && (!betweenRows || Text.isBlank(line.get(columns.idColumn())));
  }

  static boolean isBlank(List<String> line) {
    return line.stream().allMatch(Text::isBlank);
  }
}
