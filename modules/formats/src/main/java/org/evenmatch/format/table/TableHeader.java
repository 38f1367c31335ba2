package org.evenmatch.format.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;

/** A table's columns. It knows the header when it comes again, as in files that were joined. */
final class TableHeader {
  /** What a row is. */
  enum Kind {
    RECORD,
    HEADER,
    UNCLEAR
  }

  private final List<Field> columns = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final List<String> cells;
  private final String idName;

  private int idColumn;

  /** The place at which a cell without a name is the id column, or -1. */
  private final int unnamedId;

  /** The bytes with which a cell that names the id column may start, and end. */
  private final boolean[] firstBytes;

  private final boolean[] lastBytes;

  TableHeader(List<String> cells, ChunkBuilder records) {
    this.cells = List.copyOf(cells);
    idName = records.id().name();
    for (String name : names(cells)) {
      Field field = records.field(name);
      if (!names.add(field.name())) {
        throw new BadRecord("the header has two columns named '" + field.name() + "'");
      }
      idColumn = field == records.id() ? columns.size() : idColumn;
      columns.add(field);
    }
    unnamedId =
        idName.matches("column_[0-9]{1,5}") ? Integer.parseInt(idName.substring(7)) - 1 : -1;
    // White space and the byte order mark are among the characters with these first bytes.
    firstBytes = edges(idName.isEmpty() ? ' ' : idName.charAt(0), "\u00C2\u00E1\u00E2\u00E3\u00EF");
    lastBytes = edges(idName.isEmpty() ? ' ' : idName.charAt(idName.length() - 1), "\"");
    Arrays.fill(lastBytes, 0x80, 0xC0, true);
  }

  private static boolean[] edges(char letter, String others) {
    boolean[] bytes = new boolean[256];
    Arrays.fill(bytes, 0, ' ' + 1, true);
    others.chars().forEach(c -> bytes[c] = true);
    if (letter > 0x7F) {
      Arrays.fill(bytes, true);
    } else {
      bytes[letter] = true;
      bytes[Character.toUpperCase(letter)] = true;
    }
    return bytes;
  }

  /** The names that a header's cells give their columns. */
  static List<String> names(List<String> cells) {
    return IntStream.range(0, cells.size()).mapToObj(i -> name(i, cells.get(i))).toList();
  }

  private static String name(int cell, String text) {
    // After a byte order mark, the parser takes quotes for text.
    String name =
        text.startsWith("\uFEFF") ? text.replaceFirst("(?s)^\uFEFF(?:\"(.*)\"$)?", "$1") : text;
    return Text.isBlank(name) ? "column_" + (cell + 1) : name;
  }

  List<String> cells() {
    return cells;
  }

  int size() {
    return columns.size();
  }

  int idColumn() {
    return idColumn;
  }

  Field column(int index) {
    return columns.get(index);
  }

  /** A quick test, which every cell in UTF-8 passes that names the id column. */
  boolean mayNameId(int cell, byte[] bytes, int start, int length) {
    return length == 0
        ? cell == unnamedId
        : firstBytes[bytes[start] & 0xFF] && lastBytes[bytes[start + length - 1] & 0xFF];
  }

  /** The same for a cell in characters. */
  boolean mayNameId(int cell, char[] chars, int start, int length) {
    return length == 0
        ? cell == unnamedId
        : passes(firstBytes, chars[start]) && passes(lastBytes, chars[start + length - 1]);
  }

  private static boolean passes(boolean[] edges, char c) {
    // No character starts or ends with 0xFF, so that byte stands for an id column beyond ASCII.
    return c < 0x80 ? edges[c] : edges[0xFF] || c == '\uFEFF' || Text.isSpace(c);
  }

  boolean namesId(int cell, String text) {
    return FieldNames.canonical(name(cell, text)).equals(idName);
  }

  /** Judges a row that names the id column. A header also names other known ones, in any order. */
  Kind kindOf(List<String> row) {
    List<String> named = names(row).stream().map(FieldNames::canonical).toList();
    long blank = row.stream().filter(Text::isBlank).count();
    long known = named.stream().filter(names::contains).distinct().count();
    long spelled =
        IntStream.range(0, row.size())
            .filter(i -> !Text.isBlank(row.get(i)))
            .mapToObj(named::get)
            .filter(names::contains)
            .distinct()
            .count();
    boolean mostly = 2 * (known - blank) > row.size() - blank;
    if (!mostly && (spelled < 2 || !row.stream().allMatch(TableHeader::mayBeName))) {
      return Kind.RECORD;
    }
    if (row.size() != size()) {
      if (!mostly && spelled < row.size() - blank) {
        return Kind.RECORD;
      }
      // A last row without its line end runs into the next file's header.
      boolean afterRecord =
          row.size() > size()
              && !Text.isBlank(row.get(idColumn))
              && named.stream().limit(Math.max(1, size() - 1)).noneMatch(names::contains);
      return afterRecord ? Kind.UNCLEAR : Kind.HEADER;
    }
    // As a record it would have this id.
    String id = row.get(idColumn);
    if (Text.isBlank(id) || names.contains(named.get(idColumn))) {
      // With an unknown name it may be a record, as ID,Country,Indonesia under id,level,country.
      return spelled == row.size() - blank ? Kind.HEADER : Kind.UNCLEAR;
    }
    return id.codePoints().anyMatch(Character::isLetter) ? Kind.UNCLEAR : Kind.RECORD;
  }

  /** Values such as numbers, dates and addresses show that their row is a record. */
  private static boolean mayBeName(String cell) {
    return Text.isBlank(cell)
        || (cell.codePoints().anyMatch(Character::isLetter) && !cell.contains("@"));
  }
}
