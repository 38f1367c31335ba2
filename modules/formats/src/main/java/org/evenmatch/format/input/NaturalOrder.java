package org.evenmatch.format.input;

import java.util.Comparator;
import java.util.regex.Pattern;

/** Orders names by their characters, but a run of digits by its number: page-9 before page-10. */
public final class NaturalOrder {
  private static final Pattern NUMBER = Pattern.compile("0*([0-9]+)");

  /** A run of this many digits or more is a date, which the time of day may lengthen. */
  private static final int DATE_DIGITS = 8;

  private NaturalOrder() {}

  /** A text whose {@link Comparator#naturalOrder} is this order. 7 and 007 have the same key. */
  public static String key(String name) {
    return NUMBER
        .matcher(name)
        .replaceAll(number -> "0" + Math.min(number.group(1).length(), DATE_DIGITS) + "$1");
  }

  /** What names have in common if they differ only in their numbers. */
  public static String series(String name) {
    return NUMBER.matcher(name).replaceAll("0");
  }

  /** Whether two names differ only in their numbers, and the first has the greater ones. */
  public static boolean descend(String first, String second) {
    return series(first).equals(series(second)) && key(first).compareTo(key(second)) > 0;
  }
}
