package org.evenmatch.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds what a part's numbers count, so that "Band 2" is not "Heft 2". It follows numerals. */
final class PartCaptions {
  private static final Map<String, String> KINDS =
      Synonyms.toFirst(
          "volume|vol|v|band|bd|tome|tomo|t|deel",
          "issue|heft|h|fasc|fascicle|fascicule|lieferung|lfg",
          "series|ser|serie|reihe|folge",
          "supplement|suppl|beiheft",
          "appendix|anhang|annexe");

  /** What a bare number may count, or one after a word such as "part". */
  private static final List<String> USUAL_KINDS = List.of("volume", "issue", "series");

  private static final int MOST_NUMBERS = 8;

  private PartCaptions() {}

  /**
   * The kind of each captioned number with its place among the numbers, or else all that may be.
   */
  static List<String> kinds(String part) {
    List<String> words = List.of(part.split(" ", -1));
    // In "1. Band, 2. Teil" the captions follow their numbers.
    boolean follow = isNumber(words, 0) && !isNumber(words, words.size() - 1);
    List<String> kinds = new ArrayList<>();
    int numbers = 0;
    for (int i = 0; i < words.size() && numbers < MOST_NUMBERS; i++) {
      String kind = KINDS.get(words.get(i));
      if (isNumber(words, i)) {
        numbers++;
      } else if (kind != null && (isNumber(words, i - 1) || isDesignation(words, i + 1))) {
        boolean last = isNumber(words, i - 1) && (follow || !isDesignation(words, i + 1));
        kinds.add(kind + " " + (last ? numbers : numbers + 1));
      }
    }
    if (kinds.isEmpty()) {
      for (int place = 1; place <= Math.max(1, numbers); place++) {
        for (String kind : USUAL_KINDS) {
          kinds.add(kind + " " + place);
        }
      }
    }
    return kinds;
  }

  /** A number, or a letter as in "Series B". */
  private static boolean isDesignation(List<String> words, int i) {
    return isNumber(words, i) || (i < words.size() && words.get(i).length() == 1);
  }

  private static boolean isNumber(List<String> words, int i) {
    return i >= 0
        && i < words.size()
        && !words.get(i).isEmpty()
        && Character.isDigit(words.get(i).charAt(0));
  }
}
