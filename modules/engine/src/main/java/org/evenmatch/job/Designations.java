package org.evenmatch.job;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds what tells one issue, meeting or musical work from the next: numbers, months, seasons and
 * the key. Its words are compared as a set, so it marks what a number counts. It follows fold.
 */
final class Designations {
  private static final WordList SEASONS =
      new WordList(
          "january february march april may june july august september october november december spring summer autumn winter",
          "jan feb mar apr may jun jul aug sept oct nov dec spr sum fall win");
  private static final WordList KEYS = new WordList(NumberNormalizers.KEY_WORDS);
  private static final WordList ACCIDENTALS = new WordList("flat sharp");
  private static final Pattern ALTERED_NOTE = Pattern.compile("[a-g](flat|sharp)");
  private static final WordList OPUS = new WordList("op opus");
  private static final WordList VOLUME = new WordList("v vol volume bd band jahrg jg t tome");
  private static final WordList ISSUE = new WordList("no n nr num number issue heft h fasc");
  private static final WordList PAGES = new WordList("p pp page pages s");

  /** Longer numbers are mostly years. */
  private static final int COUNT_DIGITS = 3;

  /** Enough for "Ill." and "Illinois" to agree. */
  private static final int PLACE_STEM = 3;

  private Designations() {}

  static void designation(Words words) {
    Set<String> seen = new HashSet<>();
    for (int i = 0; i < words.count(); i++) {
      String word = designator(words, i);
      if (!word.isEmpty()) {
        words.add(seen.add(word) ? word : word + "'");
      }
    }
    markVolumeAndIssue(words);
  }

  /** A designation, and the start of every other word, which names the place. */
  static void meeting(Words words) {
    designation(words);
    for (int i = 0; i < words.count(); i++) {
      if (designator(words, i).isEmpty()
          && words.prefixLength(i, PLACE_STEM - 1) < words.length(i)) {
        words.keep(i, 0, words.prefixLength(i, PLACE_STEM));
      }
    }
  }

  private static String designator(Words words, int i) {
    String number = number(words, i);
    if (!number.isEmpty()) {
      return words.isIn(i - 1, OPUS) ? "op" + number : number;
    }
    if (words.isIn(i, SEASONS)) {
      return "m" + words.find(i, SEASONS);
    }
    String word = words.text(i);
    if (words.isIn(i + 1, ACCIDENTALS)) {
      return word + words.text(i + 1);
    }
    boolean key =
        words.isIn(i, KEYS) || words.isIn(i + 1, KEYS) || ALTERED_NOTE.matcher(word).matches();
    return key && !words.isIn(i, ACCIDENTALS) ? word : "";
  }

  /** Without captions, the first count is the volume's and the second the issue's. */
  private static void markVolumeAndIssue(Words words) {
    String volume = "";
    String issue = "";
    for (int i = 0; i < words.count() && !words.isIn(i, PAGES); i++) {
      String number = number(words, i);
      boolean captioned = words.isIn(i - 1, VOLUME) || words.isIn(i - 1, ISSUE);
      if (number.isEmpty()
          || number.length() > COUNT_DIGITS
          || words.isIn(i - 1, OPUS)
          || (!captioned && isDay(words, i))) {
        continue;
      }
      if (volume.isEmpty() && !words.isIn(i - 1, ISSUE)) {
        volume = number;
      } else if (issue.isEmpty()) {
        issue = number;
      }
    }
    if (!volume.isEmpty()) {
      words.add("v" + volume);
      if (!issue.isEmpty()) {
        words.add("n" + issue);
      }
    }
  }

  private static boolean isDay(Words words, int i) {
    return words.isIn(i - 1, SEASONS) || words.isIn(i + 1, SEASONS);
  }

  private static String number(Words words, int i) {
    int numeral = NumberNormalizers.numeral(words, i);
    int digits = NumberNormalizers.digitsEnd(words, i, 0);
    return numeral > 0
        ? Integer.toString(numeral)
        : words.text(i).substring(NumberNormalizers.afterZeros(words, i, 0, digits), digits);
  }
}
