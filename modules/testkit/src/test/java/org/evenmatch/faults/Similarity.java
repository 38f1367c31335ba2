package org.evenmatch.faults;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The normalizers and measures of a job file, written the slow and obvious way. */
final class Similarity {
  private static final Pattern ACCENTS = Pattern.compile("[\\u0300-\\u036f\\ufe20-\\ufe2f]");
  private static final Pattern OTHERS = Pattern.compile("[^\\p{L}\\p{Nd}\\p{M}]+");
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");

  private Similarity() {}

  /** Upper then lower case equals full case folding for the scripts that {@link Catalog} uses. */
  static String fold(String text) {
    String bare = ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    String lower = bare.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    return Normalizer.normalize(OTHERS.matcher(lower).replaceAll(" ").trim(), Normalizer.Form.NFC);
  }

  static String prefix(String text, int length) {
    int[] points = text.codePoints().limit(length).toArray();
    return new String(points, 0, points.length);
  }

  static int levenshtein(String left, String right) {
    int[] a = left.codePoints().toArray();
    int[] b = right.codePoints().toArray();
    int[] above = IntStream.rangeClosed(0, b.length).toArray();
    for (int i = 1; i <= a.length; i++) {
      int[] row = new int[b.length + 1];
      row[0] = i;
      for (int j = 1; j <= b.length; j++) {
        int replace = above[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        row[j] = Math.min(replace, 1 + Math.min(above[j], row[j - 1]));
      }
      above = row;
    }
    return above[b.length];
  }

  static double jaroWinkler(String left, String right) {
    int[] a = left.codePoints().toArray();
    int[] b = right.codePoints().toArray();
    int window = Math.max(0, Math.max(a.length, b.length) / 2 - 1);
    boolean[] taken = new boolean[b.length];
    int[] matched = new int[a.length];
    int matches = 0;
    for (int i = 0; i < a.length; i++) {
      for (int j = Math.max(0, i - window); j < Math.min(b.length, i + window + 1); j++) {
        if (!taken[j] && a[i] == b[j]) {
          taken[j] = true;
          matched[matches++] = a[i];
          break;
        }
      }
    }
    if (matches == 0) {
      return 0;
    }
    int outOfOrder = 0;
    for (int j = 0, next = 0; j < b.length; j++) {
      if (taken[j] && b[j] != matched[next++]) {
        outOfOrder++;
      }
    }
    int transpositions = outOfOrder / 2;
    double m = matches;
    double jaro = (m / a.length + m / b.length + (m - transpositions) / m) / 3;
    int mismatch = Arrays.mismatch(a, b);
    int shared = Math.min(4, mismatch < 0 ? a.length : mismatch);
    return jaro >= 0.7 - 1e-9 ? jaro + shared * 0.1 * (1 - jaro) : jaro;
  }

  /** For folded texts, whose only white space is single spaces. */
  static double tokenJaccard(String left, String right) {
    Set<String> a = new HashSet<>(Arrays.asList(left.split(" ", -1)));
    Set<String> b = new HashSet<>(Arrays.asList(right.split(" ", -1)));
    long shared = a.stream().filter(b::contains).count();
    return (double) shared / (a.size() + b.size() - shared);
  }

  static boolean within(String left, String right, String distance) {
    return DECIMAL.matcher(left).matches()
        && DECIMAL.matcher(right).matches()
        && new BigDecimal(left)
                .subtract(new BigDecimal(right))
                .abs()
                .compareTo(new BigDecimal(distance))
            <= 0;
  }
}
