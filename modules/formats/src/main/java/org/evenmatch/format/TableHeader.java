package org.evenmatch.format;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.format.ChunkBuilder.Field;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;

/** A table's columns. It knows the header when it comes again, as in files that were joined. */
final class TableHeader {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private final List<Field> columns = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final List<String> cells;
  private final String idName;

  /** A quick test for the cells that may be a name. */
  private final BitSet outlines = new BitSet();

  TableHeader(List<String> cells, ChunkBuilder records) {
    this.cells = List.copyOf(cells);
    idName = records.id().name();
    for (String name : names(cells)) {
      Field field = records.field(name);
      if (!names.add(field.name())) {
        throw new BadRecord("the header has two columns named '" + field.name() + "'");
      }
      columns.add(field);
    }
    // A column without a name matters only in first place, where pandas has one.
    for (String cell : cells) {
      if (cell.isEmpty() && !cells.getFirst().isEmpty()) {
        continue;
      }
      outlines.set(
          cell.isEmpty()
              ? 0
              : outline(cell.length(), cell.charAt(0), cell.charAt(cell.length() - 1)));
    }
  }

  /** The names that a header's cells give their columns. */
  static List<String> names(List<String> cells) {
    return IntStream.range(0, cells.size())
        .mapToObj(
            i -> {
              // After a byte order mark, the parser takes quotes for text.
              String name = cells.get(i).replaceFirst("(?s)^\uFEFF(?:\"(.*)\"$)?", "$1");
              return Text.isBlank(name) ? "column_" + (i + 1) : name;
            })
        .toList();
  }

  List<String> cells() {
    return cells;
  }

  int size() {
    return columns.size();
  }

  Field column(int index) {
    return columns.get(index);
  }

  /** Whether a row that starts with this cell may be a header. */
  boolean mayStartWith(char[] chars, int start, int length) {
    return length == 0
        ? outlines.get(0)
        : mayStartWith(length, chars[start], chars[start + length - 1]);
  }

  /** The same for a cell that is not empty. */
  boolean mayStartWith(int length, char first, char last) {
    return outlines.get(outline(length, first, last)) || first == BYTE_ORDER_MARK;
  }

  /** Whether a row names the id column and mostly known ones, in any order. */
  boolean isRepeatedBy(List<String> cells) {
    List<String> named = names(cells).stream().map(FieldNames::canonical).toList();
    long known = named.stream().filter(names::contains).distinct().count();
    long blank = cells.stream().filter(Text::isBlank).count();
    return named.contains(idName) && 2 * (known - blank) > cells.size() - blank;
  }

  private static int outline(int length, char first, char last) {
    return (length * 31 + (first | 32) * 961 + (last | 32)) & 0xFFFF;
  }
}
