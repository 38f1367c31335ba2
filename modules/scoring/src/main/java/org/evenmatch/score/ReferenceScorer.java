package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Defines every score. It is written to be read; each fast path must agree with it. */
public final class ReferenceScorer {
  private static final double SLACK = 1e-9;
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  private final List<Comparison> comparisons;
  private final List<String> fields;
  private final Outcomes outcomes;

  public ReferenceScorer(ScoreModel model) {
    comparisons = model.comparisons();
    fields = model.fields();
    outcomes = new Outcomes(model);
  }

  /** Columns come in the order of {@code ScoreModel.fields()}. Sides may be swapped freely. */
  public long outcome(Column[] left, int leftRow, Column[] right, int rightRow) {
    long outcome = 0;
    for (int c = 0; c < comparisons.size(); c++) {
      int digit =
          digit(
              comparisons.get(c),
              field -> left[fields.indexOf(field)].texts(leftRow),
              field -> right[fields.indexOf(field)].texts(rightRow));
      outcome += digit * outcomes.unit(c);
    }
    return outcome;
  }

  private static int digit(
      Comparison comparison,
      Function<String, List<String>> leftValues,
      Function<String, List<String>> rightValues) {
    int levels = comparison.levels().size();
    if (leftValues.apply(comparison.field()).isEmpty()
        || rightValues.apply(comparison.field()).isEmpty()) {
      return levels + 1;
    }
    for (int level = 0; level < levels; level++) {
      Condition condition = comparison.levels().get(level).condition();
      String field = comparison.fieldOf(comparison.levels().get(level));
      List<String> left = leftValues.apply(field);
      List<String> right = rightValues.apply(field);
      if (holdsForAny(condition, left, right)) {
        return level;
      }
    }
    return levels;
  }

  private static boolean holdsForAny(Condition condition, List<String> left, List<String> right) {
    // Lists of identifiers can be very long.
    return (condition instanceof Condition.Exact && left.size() > 1)
        ? right.stream().anyMatch(new HashSet<>(left)::contains)
        : left.stream().anyMatch(a -> right.stream().anyMatch(b -> holds(condition, a, b)));
  }

  private static boolean holds(Condition condition, String a, String b) {
    Waits.checkInterrupt();
    return switch (condition) {
      case Condition.Exact _ -> a.equals(b);
      case Condition.Edits edits -> editDistance(a, b, edits.swaps()) <= edits.limit();
      case Condition.JaroWinkler(double threshold) -> jaroWinkler(a, b) >= threshold - SLACK;
      case Condition.TokenJaccard(double threshold) -> tokenJaccard(a, b) >= threshold - SLACK;
      case Condition.TokenOverlap(double threshold) -> tokenOverlap(a, b) >= threshold - SLACK;
      case Condition.FirstWords _ -> (a + " ").startsWith(b + " ") || (b + " ").startsWith(a + " ");
      case Condition.Within(BigDecimal distance) -> within(Text.strip(a), Text.strip(b), distance);
    };
  }

  private static boolean within(String a, String b, BigDecimal distance) {
    return DECIMAL.matcher(a).matches()
        && DECIMAL.matcher(b).matches()
        && new BigDecimal(a).subtract(new BigDecimal(b)).abs().compareTo(distance) <= 0;
  }

  static int editDistance(String left, String right, boolean swaps) {
    int[] a = left.codePoints().toArray();
    int[] b = right.codePoints().toArray();
    int[] above = IntStream.rangeClosed(0, b.length).toArray();
    int[] twoAbove = above;
    for (int i = 1; i <= a.length; i++) {
      Waits.checkInterrupt();
      int[] row = new int[b.length + 1];
      row[0] = i;
      for (int j = 1; j <= b.length; j++) {
        int replace = above[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        row[j] = Math.min(replace, Math.min(above[j], row[j - 1]) + 1);
        if (swaps && i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          row[j] = Math.min(row[j], twoAbove[j - 2] + 1);
        }
      }
      twoAbove = above;
      above = row;
    }
    return above[b.length];
  }

  static double jaroWinkler(String left, String right) {
    int[] a = left.codePoints().toArray();
    int[] b = right.codePoints().toArray();
    double jaro = jaro(a, b);
    if (jaro < 0.7 - SLACK) {
      return jaro;
    }
    int prefix = 0;
    while (prefix < 4 && prefix < a.length && prefix < b.length && a[prefix] == b[prefix]) {
      prefix++;
    }
    return jaro + prefix * 0.1 * (1 - jaro);
  }

  private static double jaro(int[] a, int[] b) {
    int window = Math.max(0, Math.max(a.length, b.length) / 2 - 1);
    boolean[] taken = new boolean[b.length];
    IntArrayList matched = new IntArrayList();
    for (int i = 0; i < a.length; i++) {
      Waits.checkInterrupt();
      for (int j = Math.max(0, i - window); j <= Math.min(b.length - 1, i + window); j++) {
        if (!taken[j] && a[i] == b[j]) {
          taken[j] = true;
          matched.add(a[i]);
          break;
        }
      }
    }
    if (matched.isEmpty()) {
      return 0;
    }
    int outOfOrder = 0;
    int next = 0;
    for (int j = 0; j < b.length; j++) {
      if (taken[j] && b[j] != matched.getInt(next++)) {
        outOfOrder++;
      }
    }
    int transpositions = outOfOrder / 2;
    double matches = matched.size();
    return (matches / a.length + matches / b.length + (matches - transpositions) / matches) / 3;
  }

  private static double tokenJaccard(String left, String right) {
    Set<String> a = words(left);
    Set<String> b = words(right);
    long shared = a.stream().filter(b::contains).count();
    return shared == 0 ? 0 : (double) shared / (a.size() + b.size() - shared);
  }

  private static double tokenOverlap(String left, String right) {
    Set<String> a = words(left);
    Set<String> b = words(right);
    long shared = a.stream().filter(b::contains).count();
    return shared == 0 ? 0 : (double) shared / Math.min(a.size(), b.size());
  }

  private static Set<String> words(String text) {
    return Text.words(text).collect(Collectors.toSet());
  }
}
