package org.evenmatch.suggest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.record.Column;

/**
 * A column without the values that stand in for real ones. Those would make strangers agree, and
 * duplicates disagree.
 *
 * @param known the column itself, if it has no such values
 */
record KnownValues(DraftField known, List<String> warnings) {
  /** How a spreadsheet saves a long number. Java and RE2 both read this pattern. */
  private static final String ROUNDED = " *[1-9](?:[.,][0-9]{1,8})?[Ee]\\+[1-9][0-9] *";

  private static final Pattern IS_ROUNDED = Pattern.compile(ROUNDED);

  /** Words for nothing that may also be a name. A column's plain form drops the usual ones. */
  private static final Pattern WORD = Pattern.compile("(?i)\\pL+|n/a|\\pP+");

  private static final double NEARLY_ALL = 0.9;
  private static final int MOST_LISTED = 10;
  private static final int LONGEST = 60;

  /** A default is so many times as frequent as any real value. */
  private static final int GAP = 10;

  private static final int LEAST_OTHERS = 50;

  /** In a column that identifies, a record shares its value with at most so many, on average. */
  private static final double MOST_SHARING = 4;

  /** Records vary in a column if no value is in a larger share of them. */
  private static final double VARIED = 0.3;

  /** A value is their own if they have over this share of its occurrences. */
  private static final double OWN = 0.6;

  static KnownValues of(SampleTable table, DraftField raw, List<DraftField> all) {
    Column column = table.values(raw);
    ValueProfile values = new ValueProfile(column);
    Map<Boolean, List<String>> byRounded =
        values.counts.keySet().stream()
            .sorted(
                Comparator.comparingInt((String value) -> -values.counts.getInt(value))
                    .thenComparing(Comparator.naturalOrder()))
            .collect(Collectors.partitioningBy(IS_ROUNDED.asMatchPredicate()));
    List<String> whole = byRounded.getOrDefault(false, List.of());
    List<String> rounded = byRounded.getOrDefault(true, List.of());
    List<Column> others =
        all.stream().filter(each -> !each.equals(raw)).map(table::values).toList();
    List<String> defaults =
        whole.stream()
            .limit(outstanding(whole.stream().mapToInt(values.counts::getInt).toArray()))
            .filter(value -> value.length() <= LONGEST && !RecordIds.mayMeanMissing(value.strip()))
            .filter(value -> areStrangers(holders(column, value), others))
            .toList();
    Stream<String> marks = whole.stream().filter(KnownValues::isMark).limit(MOST_LISTED);
    List<String> listed = Stream.concat(defaults.stream(), marks).toList();

    String name = YamlText.scalar(raw.columns().getFirst());
    List<String> steps = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    if (!listed.isEmpty()) {
      steps.add("{missing: %s}".formatted(YamlText.list(listed)));
    }
    if (!defaults.isEmpty()) {
      warnings.add(
          "in %s, %s counts as missing, as many records have it that are otherwise unlike"
              .formatted(name, YamlText.list(defaults)));
    }
    if (!rounded.isEmpty()) {
      // Where all are rounded, duplicates still agree, and training finds what that is worth.
      boolean mixed = values.share(IS_ROUNDED) < NEARLY_ALL;
      if (mixed) {
        steps.add("{extract: '(?s)^(?:%s|(.*))$'}".formatted(ROUNDED));
      }
      warnings.add(
          "%s has numbers that have lost digits, such as %s, so they %s; export the column again as text"
              .formatted(
                  name, rounded.getFirst().strip(), mixed ? "count as missing" : "tell less"));
    }
    return new KnownValues(
        steps.isEmpty() ? raw : raw.then("known", steps.toArray(String[]::new)), warnings);
  }

  /** A database's {@code \N}, or a spreadsheet's error. */
  private static boolean isMark(String value) {
    return RecordIds.mayMeanMissing(value.strip()) && !WORD.matcher(value.strip()).matches();
  }

  /**
   * How many of the most frequent values may be defaults, such as a telephone number of zeros. Only
   * a column that otherwise identifies can tell: in another, a value may well be common.
   */
  private static int outstanding(int[] descending) {
    for (int count = Math.min(MOST_LISTED, descending.length - LEAST_OTHERS); count > 0; count--) {
      if (descending[count - 1] >= GAP * descending[count]) {
        double records = IntStream.of(descending).skip(count).sum();
        double sharing = IntStream.of(descending).skip(count).mapToDouble(n -> n * (n - 1.0)).sum();
        return sharing / records <= MOST_SHARING ? count : 0;
      }
    }
    return 0;
  }

  private static int[] holders(Column column, String value) {
    return IntStream.range(0, column.rows())
        .filter(row -> column.texts(row).contains(value))
        .toArray();
  }

  /** The records of one large entity share a value too, but also another that few others have. */
  private static boolean areStrangers(int[] rows, List<Column> columns) {
    int varied = 0;
    for (Column column : columns) {
      Map<String, Long> counts =
          IntStream.of(rows)
              .mapToObj(column::texts)
              .flatMap(List::stream)
              .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
      var usual =
          counts.entrySet().stream()
              .max(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry::getKey))
              .orElse(null);
      if (usual != null && usual.getValue() <= VARIED * rows.length) {
        varied++;
      } else if (usual != null && usual.getValue() > OWN * holders(column, usual.getKey()).length) {
        return false;
      }
    }
    return varied >= 2;
  }
}
