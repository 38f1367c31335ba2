package org.evenmatch.job;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds what tells one issue, meeting or musical work from the next: numbers, months, seasons and
 * the key. Its words are compared as a set, so it marks what a number counts. It follows fold.
 */
final class Designations {
  private static final WordList SEASONS = Lexicon.wordList("designation.seasons");
  private static final WordList KEYS = Lexicon.wordList("designation.keys");
  private static final WordList ACCIDENTALS = Lexicon.wordList("designation.accidentals");
  private static final Pattern ALTERED_NOTE = Pattern.compile("[a-g](flat|sharp)");
  private static final WordList OPUS = new WordList("op opus");
  private static final WordList VOLUME = Lexicon.wordList("designation.volume");
  private static final WordList ISSUE = Lexicon.wordList("designation.issue");
  private static final Pattern SEPARATORS = Pattern.compile("[,:;()]");
  private static final Pattern PLACE_ENDS = Pattern.compile("[:;()]");

  /** Longer numbers are mostly years. */
  private static final int COUNT_DIGITS = 3;

  private Designations() {}

  static void designation(Words words) {
    addDesignators(words);
    markVolumeAndIssue(words);
  }

  /** A joint meeting starts with the number of each, as in "(1st : 3rd : 1977)". */
  static void meeting(Words words) {
    addDesignators(words);
    for (int i = 0; isCount(words, i) && !words.isIn(i + 1, SEASONS); i++) {
      if (i > 0 && words.isDigit(i, words.length(i) - 1)) {
        break;
      }
      words.add("v" + number(words, i));
    }
  }

  private static void addDesignators(Words words) {
    Set<String> seen = new HashSet<>();
    for (int i = 0; i < words.count(); i++) {
      String word = designator(words, i);
      if (!word.isEmpty()) {
        words.add(seen.add(word) ? word : word + "'");
      }
    }
  }

  /** The city in a meeting's "(4th : 2003 : Chicago, Ill.)". It goes before fold. */
  static String venue(String meeting) {
    return SEPARATORS
        .splitAsStream(meeting)
        .filter(part -> !part.isBlank() && part.codePoints().noneMatch(Character::isDigit))
        .findFirst()
        .orElse("")
        .strip();
  }

  /** The first part of each place, as a meeting may name several. It goes before fold. */
  static List<String> venues(String meeting) {
    return PLACE_ENDS.splitAsStream(meeting).map(Designations::venue).toList();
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

  /** Captions tell which number is which. So does the order at the start, as in "3(4)". */
  private static void markVolumeAndIssue(Words words) {
    String volume = after(words, VOLUME);
    String issue = after(words, ISSUE);
    if (volume.isEmpty() && isCount(words, 0) && !words.isIn(1, SEASONS)) {
      volume = number(words, 0);
      issue = issue.isEmpty() && isCount(words, 1) ? number(words, 1) : issue;
    }
    if (!volume.isEmpty()) {
      words.add("v" + volume);
      if (!issue.isEmpty()) {
        words.add("n" + issue);
      }
    }
  }

  private static String after(Words words, WordList captions) {
    for (int i = 1; i < words.count(); i++) {
      if (words.isIn(i - 1, captions) && isCount(words, i)) {
        return number(words, i);
      }
    }
    return "";
  }

  private static boolean isCount(Words words, int i) {
    int digits = i < words.count() ? number(words, i).length() : 0;
    return digits > 0 && digits <= COUNT_DIGITS;
  }

  private static String number(Words words, int i) {
    int numeral = NumberNormalizers.numeral(words, i);
    int digits = words.digitsEnd(i, 0);
    boolean lettered =
        digits > 0
            && digits == words.length(i) - 1
            && (words.isIn(i - 1, OPUS) || words.isIn(i - 1, ISSUE));
    return numeral > 0
        ? Integer.toString(numeral)
        : words
            .text(i)
            .substring(
                NumberNormalizers.afterZeros(words, i, 0, digits), lettered ? digits + 1 : digits);
  }
}
