package org.evenmatch.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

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

  private static final Set<String> CAPTIONS = Set.of(NumberNormalizers.CAPTION_WORDS.split(" "));
  private static final Set<String> NUMBER_SIGNS = Set.of("no", "nr", "n", "num", "number");

  /** Further numbers are compared without their captions. */
  private static final int MOST_NUMBERS = 3;

  private PartCaptions() {}

  /** Each way to read the part, as the kinds of its numbers in order. */
  static List<String> readings(String part) {
    List<String> words = List.of(part.split(" ", -1));
    List<String> stated =
        IntStream.range(0, words.size())
            .filter(i -> isNumber(words, i))
            .limit(MOST_NUMBERS)
            .mapToObj(i -> kind(words, i))
            .toList();
    List<String> open = USUAL_KINDS.stream().filter(kind -> !stated.contains(kind)).toList();
    List<String> readings = List.of("");
    for (String kind : stated) {
      List<String> kinds = kind.isEmpty() ? open : List.of(kind);
      readings =
          readings.stream()
              .flatMap(start -> kinds.stream().map(next -> (start + " " + next).strip()))
              .toList();
    }
    return stated.isEmpty() ? List.of() : readings;
  }

  /** What the caption of the number at this place says, or "". */
  private static String kind(List<String> words, int i) {
    // In "1. Band, 2. Teil" the captions follow their numbers.
    boolean follows = hasDigit(word(words, 0)) && !isNumber(words, words.size() - 1);
    String caption =
        follows
            ? word(words, i + 1)
            : word(words, NUMBER_SIGNS.contains(word(words, i - 1)) ? i - 2 : i - 1);
    // A letter may start a range, as in "2, H-Z".
    boolean isLetter = caption.length() == 1 && (follows || !hasDigit(words.get(i)));
    return isLetter ? "" : KINDS.getOrDefault(caption, "");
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
