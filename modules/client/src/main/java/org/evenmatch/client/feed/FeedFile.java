package org.evenmatch.client.feed;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.client.feed.Feed.Kind;
import org.evenmatch.format.input.NaturalOrder;
import org.jspecify.annotations.Nullable;

/**
 * A file in one of a source's folders.
 *
 * @param series a short hash of its name without numbers and extensions
 * @param time the numbers before its extensions, or in the part of the name that the source's order
 *     picks
 */
record FeedFile(Kind kind, Path path, String name, String series, String time) {
  private static final int LONGEST_TIME = 54;
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** Any other part with digits may tell the time, as in lib1.D260105.csv. */
  private static final Pattern EXTENSIONS =
      Pattern.compile("(?i)(\\.([a-z]{1,8}|bz2|mrk8|utf8|marc8|marc21)){1,3}$");

  static FeedFile of(Kind kind, Path path, @Nullable Pattern order) {
    String name = String.valueOf(path.getFileName());
    String stem = EXTENSIONS.matcher(name).replaceFirst("");
    String dated = stem;
    if (order != null) {
      Matcher found = order.matcher(name);
      dated = found.find() ? found.group(Math.min(1, found.groupCount())) : null;
      if (dated == null || !NUMBER.matcher(dated).find()) {
        throw Failure.badInput("the order '%s' finds no number in %s".formatted(order, name));
      }
    }
    List<String> numbers = NUMBER.matcher(dated).results().map(MatchResult::group).toList();
    String time = String.join("-", numbers);
    String series = FeedMarks.text(FeedMarks.hash(NaturalOrder.series(stem)) >>> Integer.SIZE);
    return new FeedFile(
        kind, path, name, series, time.substring(0, Math.min(time.length(), LONGEST_TIME)));
  }

  static int compareTimes(String one, String other) {
    return NaturalOrder.key(one).compareTo(NaturalOrder.key(other));
  }

  /**
   * Whether the first numbers that differ may be of two forms, such as a month and a day. A counter
   * grows by one digit, and a time of day may follow a whole date.
   */
  boolean mayDifferInForm(FeedFile other) {
    String[] own = time.split("-", -1);
    String[] others = other.time.split("-", -1);
    int at = Arrays.mismatch(own, others);
    if (at < 0 || at >= Math.min(own.length, others.length)) {
      return false;
    }
    int shorter = Math.min(own[at].length(), others[at].length());
    int longer = Math.max(own[at].length(), others[at].length());
    return shorter < 8 && longer >= 6 && longer - shorter > 1;
  }

  /** Whether its numbers are lower, as far as both names have numbers of the same lengths. */
  boolean looksOlderThan(String otherTime) {
    String[] own = time.split("-", -1);
    String[] others = otherTime.split("-", -1);
    for (int i = 0; i < Math.min(own.length, others.length); i++) {
      if (!own[i].equals(others[i])) {
        return own[i].length() == others[i].length() && own[i].compareTo(others[i]) < 0;
      }
    }
    return false;
  }

  /** Whether both have numbers, and the same ones as far as both go. */
  boolean sharesTime(String other) {
    return !time.isEmpty()
        && ((time + "-").startsWith(other + "-") || (other + "-").startsWith(time + "-"));
  }

  String mark() {
    return kind == Kind.DUMPS ? FeedMarks.HOLDING : FeedMarks.of(kind + " " + name);
  }
}
