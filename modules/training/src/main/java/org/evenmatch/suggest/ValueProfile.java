package org.evenmatch.suggest;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Figures on a field's values in a random sample. */
final class ValueProfile {
  /** The form of the values is judged by so many of them. */
  private static final int INSPECTED = 3000;

  /** How many records have each value. */
  final Object2IntMap<String> counts = new Object2IntOpenHashMap<>();

  /** The records that have a value. */
  final long filled;

  /** Some of the values. */
  final List<String> some;

  private final int values;

  ValueProfile(Column column) {
    values = column.values();
    for (int value = 0; value < values; value++) {
      counts.mergeInt(column.text(value), 1, Integer::sum);
    }
    filled = IntStream.range(0, column.rows()).filter(row -> column.count(row) > 0).count();
    some = IntStream.range(0, Math.min(values, INSPECTED)).mapToObj(column::text).toList();
  }

  /** How often two of the values are equal. */
  double chance() {
    double equal = counts.values().intStream().mapToDouble(n -> n * (n - 1.0)).sum();
    return equal / Math.max(1, values * (values - 1.0));
  }

  /** The share of the values that fewer than so many of the sample's records have. */
  double rarerThan(double limit) {
    return counts.values().intStream().filter(n -> n < limit).sum() / Math.max(1.0, values);
  }

  double share(Pattern form) {
    return mean(text -> form.matcher(text).matches() ? 1 : 0);
  }

  double words() {
    return mean(text -> (int) Text.words(text).count());
  }

  double length() {
    return mean(String::length);
  }

  double digitShare() {
    return mean(text -> (int) text.chars().filter(Character::isDigit).count())
        / mean(text -> text.replace(" ", "").length());
  }

  private double mean(ToIntFunction<String> ofValue) {
    return some.stream().mapToInt(ofValue).average().orElse(0);
  }
}
