package org.evenmatch.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds what a part's numbers count, so that "Band 2" is not "Heft 2". It follows numerals. */
final class PartCaptions {
  private static final Map<String, String> KINDS =
      Synonyms.toFirst(
          "volume|vol|v|band|bd|tome|tomo|deel",
          "issue|heft|h|fasc|fascicle|fascicule|lieferung|lfg",
          "series|ser|serie|reihe|folge",
          "supplement|suppl|beiheft",
          "appendix|anhang|annexe");

  /** What a bare number may count, or one after a word such as "part". */
  private static final List<String> USUAL_KINDS = List.of("volume", "issue", "series");

  private static final Set<String> CAPTIONS = Set.of(NumberNormalizers.CAPTION_WORDS.split(" "));
  private static final Set<String> NUMBER_SIGNS = Set.of("no", "nr", "n", "num", "number");

  /** Further numbers are compared without their captions. */
  private static final int MOST_NUMBERS = 3;

  private PartCaptions() {}

  /** Each way to read the part, as the kinds of its numbers in order. */
  static List<String> readings(String part) {
    List<String> words = List.of(part.split(" ", -1));
    int[] numbers =
        IntStream.range(0, words.size())
            .filter(i -> isNumber(words, i))
            .limit(MOST_NUMBERS)
            .toArray();
    List<String> readings = List.of("");
    for (int number : numbers) {
      Set<String> kinds = kinds(words, number);
      readings =
          readings.stream()
              .flatMap(start -> kinds.stream().map(next -> (start + " " + next).strip()))
              .toList();
    }
    return numbers.length == 0 ? List.of() : readings;
  }

  /** What the number at this place may count. A caption between two may belong to either. */
  private static Set<String> kinds(List<String> words, int i) {
    String before = word(words, NUMBER_SIGNS.contains(word(words, i - 1)) ? i - 2 : i - 1);
    String after = word(words, i + 1);
    Set<String> kinds = new TreeSet<>();
    // A letter may be part of a range, as in "2, H-Z".
    if (KINDS.containsKey(before) && (before.length() > 1 || hasDigit(words.get(i)))) {
      kinds.add(KINDS.get(before));
    }
    // In "1. Band, 2. Teil" the captions follow their numbers.
    boolean follows = hasDigit(words.getFirst()) || !hasDigit(word(words, i + 2));
    if (KINDS.containsKey(after) && after.length() > 1 && follows) {
      kinds.add(KINDS.get(after));
    }
    if (kinds.isEmpty()) {
      kinds.addAll(USUAL_KINDS);
      if (CAPTIONS.contains(before)) {
        // In "book 1, vol. 2" the book is no volume.
        kinds.remove(KINDS.getOrDefault(after, ""));
      }
    }
    return kinds;
  }

  /** As for {@code numbers}, a letter counts after a caption. */
  private static boolean isNumber(List<String> words, int i) {
    return hasDigit(words.get(i))
        || (words.get(i).length() == 1 && CAPTIONS.contains(word(words, i - 1)));
  }

  private static boolean hasDigit(String word) {
    return word.chars().anyMatch(Character::isDigit);
  }

  private static String word(List<String> words, int i) {
    return i >= 0 && i < words.size() ? words.get(i) : "";
  }
}
