package org.evenmatch.job;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Normalizers that pick the telling part of a date, an extent or a class number. */
final class Statements {
  /** A year, and what a cataloguer adds to it, as in "1380 [2001 or 2002]" or "1422 H = 2001 M". */
  private static final Pattern CONVERTED =
      Pattern.compile(
          "[^0-9]*+([0-9]{1,4}+)[^-0-9,\\[=]{0,12}[\\[=] ?([0-9]{4})(?: or ([0-9]{4}))?");

  /** The Vikrama era is 56 or 57 years ahead, so its years look like Gregorian ones. */
  private static final Set<Integer> VIKRAMA_LEADS = Set.of(56, 57);

  private static final int LAST_YEAR = 2099;

  private static final WordList ILLUSTRATIONS = Lexicon.wordList("extent.illustrations");

  private Statements() {}

  /** The Gregorian year that follows a year of another calendar, or the two that it may be. */
  static List<String> gregorian(String date) {
    Matcher years = CONVERTED.matcher(date);
    if (!years.lookingAt()) {
      return List.of();
    }
    int stated = Integer.parseInt(years.group(1));
    int lead = stated - Integer.parseInt(years.group(2));
    // Any other earlier year is that of a reprint's original.
    return lead < 0 || stated > LAST_YEAR || VIKRAMA_LEADS.contains(lead)
        ? Stream.of(years.group(2), years.group(3)).filter(Objects::nonNull).toList()
        : List.of();
  }

  /** Drops each count of illustrations that follows a count of ten or more. */
  static void unillustrated(byte[] utf8, int offset, int length, FieldBuilder results) {
    int end = offset + length;
    int run = offset;
    boolean counted = false;
    for (int at = ByteScan.find(utf8, offset, end, '0', '9'); at < end; ) {
      int after = ByteScan.digitsEnd(utf8, at, end);
      if (counted && namesIllustrations(utf8, after, end)) {
        results.bytes().write(utf8, run, at - run);
        run = after;
      }
      counted |= after - at > 1;
      at = ByteScan.find(utf8, after, end, '0', '9');
    }
    results.add(utf8, run, end - run);
  }

  private static boolean namesIllustrations(byte[] utf8, int from, int end) {
    int start = from;
    while (start < end && (utf8[start] == ' ' || utf8[start] == ']')) {
      start++;
    }
    int stop = start;
    while (stop < end && Character.isLetter(utf8[stop])) {
      stop++;
    }
    return stop > start && ILLUSTRATIONS.find(utf8, start, stop - start) > 0;
  }

  /** What precedes a class number's colon, which names the agency and the series. */
  static void classStem(byte[] utf8, int offset, int length, FieldBuilder results) {
    results.add(utf8, offset, ByteScan.find(utf8, offset, offset + length, ':', ':') - offset);
  }
}
