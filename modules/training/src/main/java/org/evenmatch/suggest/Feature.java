package org.evenmatch.suggest;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job can make of one column.
 *
 * @param plain its values without case, accents and punctuation
 * @param keys the fields that a blocking rule may use. The first has the whole value.
 * @param bits what a record tells by it, on average
 * @param implied another column, whose first levels follow its own
 */
record Feature(
    Kind kind,
    DraftField plain,
    List<DraftField> keys,
    List<Test> comparisons,
    double bits,
    @Nullable Feature implied) {
  private static final Pattern CONTACT =
      Pattern.compile("addr|street|city|town|suburb|zip|post_?(al)?_?code|phone|mobile|mail");

  /** What a column holds, with the reason for its levels that the job file gives. */
  enum Kind {
    NAME("short names, which may have typing errors"),
    TEXT("several words, which may be changed, added or moved"),
    CODE("codes, which may have a wrong character or two"),
    DATE("dates, which may have a wrong digit or two"),
    CATEGORY("few different values, so only equal ones count"),
    YEAR("years, which may be off by one"),
    COUNT("small numbers, which may be off by one"),
    AMOUNT("amounts, which count by how near they are");

    final String reason;

    Kind(String reason) {
      this.reason = reason;
    }
  }

  /** A comparison. */
  record Test(DraftField field, List<Step> levels) {}

  /** A level: a condition as the job file has it, on a field. */
  record Step(DraftField field, String condition) {}

  List<String> columns() {
    return plain.columns();
  }

  /** Whether its name says that it tells where or how someone is reached. */
  boolean isContact() {
    return CONTACT.matcher(columns().getFirst()).find();
  }

  String label() {
    return columns().stream().map(YamlText::scalar).collect(Collectors.joining(" or "));
  }

  DraftField whole() {
    return keys.getFirst();
  }

  /**
   * The same, but where none of its levels holds, equal or nearly equal values of another count.
   */
  Feature orElse(Feature other) {
    Test own = comparisons.getFirst();
    Stream<Step> further =
        other.comparisons.getFirst().levels().stream()
            .filter(level -> !level.condition().contains("rarer_than"))
            .limit(2);
    List<Test> tests = new ArrayList<>(comparisons);
    tests.set(0, new Test(own.field(), Stream.concat(own.levels().stream(), further).toList()));
    return new Feature(kind, plain, keys, List.copyOf(tests), bits, other);
  }

  /** The number of results that its comparisons can have together. */
  double outcomes() {
    return comparisons.stream()
        .mapToDouble(test -> test.levels().size() + 2)
        .reduce(1, (one, other) -> one * other);
  }
}
