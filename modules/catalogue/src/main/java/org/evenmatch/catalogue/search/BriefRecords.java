package org.evenmatch.catalogue.search;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;

/** Gives a table's rows the further fields that brief MARC records with their values would have. */
final class BriefRecords {
  /** What the further fields come from. */
  static final Set<String> SOURCES = Set.of("title", "author", "date");

  /** What a list of books usually has. */
  static final List<String> USUAL_COLUMNS = List.of("title", "author", "year");

  /** What it may have besides. */
  static final List<String> OTHER_COLUMNS =
      List.of("isbn", "issn", "oclc", "lccn", "doi", "publisher", "edition");

  private static final List<String> MARC_FIELDS = List.of("title_main", "names", "type", "level");

  /** A row does not say whether it is text, music or a map, so it may be any of them. */
  private static final List<String> ALL_TYPES = List.of("a c d e f g i j k m o p r t".split(" "));

  /** A list may have other things under these names, such as "English" or a blurb. */
  private static final Map<String, Pattern> CODES =
      Map.of(
          "language", Pattern.compile("[a-z]{3}"),
          "type", Pattern.compile("[a-z]"),
          "level", Pattern.compile("[a-z]"),
          "description", Pattern.compile("full|partial"));

  private static final int MOST_VALUES = 100;
  private static final Pattern BETWEEN_NAMES = Pattern.compile(";");
  private static final Pattern SUBTITLE = Pattern.compile(": | [=/;] ");
  private static final Pattern YEAR = Pattern.compile("(?<![0-9])(?:1[0-9]|20)[0-9]{2}(?![0-9])");

  private BriefRecords() {}

  /** Whether records with these fields came from MARC. */
  static boolean areMarc(Set<String> fields) {
    return fields.containsAll(MARC_FIELDS);
  }

  /** The columns that have the name of a coded field, but not its codes. */
  static List<String> uncoded(RecordChunk table) {
    return CODES.entrySet().stream()
        .filter(coded -> !hasCodes(table.field(coded.getKey()), coded.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Leaves out the {@link #uncoded} columns, and keeps all others as they are. */
  static RecordChunk complete(RecordChunk table) {
    Map<String, Column> fields = new LinkedHashMap<>(table.fields());
    uncoded(table).forEach(fields::remove);
    fields.putIfAbsent(
        "title_main", map(table.field("title"), title -> SUBTITLE.splitAsStream(title).limit(1)));
    fields.putIfAbsent("names", map(table.field("author"), BETWEEN_NAMES::splitAsStream));
    fields.putIfAbsent(
        "year",
        map(
            table.field("date"),
            date -> YEAR.matcher(date).results().limit(1).map(MatchResult::group)));
    fields.putIfAbsent("type", map(table.ids(), _ -> ALL_TYPES.stream()));
    return new RecordChunk(table.ids(), fields, new BitSet());
  }

  private static boolean hasCodes(Column column, Pattern code) {
    return IntStream.range(0, column.values())
        .mapToObj(column::text)
        .allMatch(code.asMatchPredicate());
  }

  private static Column map(Column column, Function<String, Stream<String>> values) {
    ColumnBuilder mapped = new ColumnBuilder();
    for (int row = 0; row < column.rows(); row++) {
      IntStream.range(column.rowStarts()[row], column.rowStarts()[row + 1])
          .mapToObj(column::text)
          .flatMap(values)
          .map(Text::strip)
          .filter(value -> !value.isEmpty())
          .distinct()
          .limit(MOST_VALUES)
          .forEach(mapped::add);
      mapped.endRow();
    }
    return mapped.build();
  }
}
