package org.evenmatch.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The vocabulary of parts: captions, and the ways to write a number. */
final class PartWords {
  /** The caption of a number that may count anything, such as "part". */
  static final String VAGUE = "part";

  private static final Meanings CAPTIONS = Meanings.of(Lexicon.synonyms("part.captions"));

  /** Words that set a part beside the numbered volumes. */
  private static final Meanings EXTRAS = Meanings.of(Lexicon.synonyms("part.extras"));

  private static final WordList ORDINALS = Lexicon.wordList("part.ordinals");
  private static final WordList FRENCH_CAPTIONS = Lexicon.wordList("part.french-captions");
  private static final WordList SUFFIXES = Lexicon.wordList("part.suffixes");
  private static final List<String> ROMAN_TENS =
      List.of("", "x", "xx", "xxx", "xl", "l", "lx", "lxx", "lxxx", "xc");
  private static final List<String> ROMAN_UNITS =
      List.of("", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix");

  /** Up to 99. An l alone is a letter. */
  private static final WordList ROMANS =
      new WordList(
          IntStream.range(1, 100)
              .filter(number -> number != 50)
              .boxed()
              .collect(
                  Collectors.toMap(
                      number -> ROMAN_TENS.get(number / 10) + ROMAN_UNITS.get(number % 10),
                      number -> number)));

  /** {@link Synonyms} that are looked up without making a string of the word. */
  private record Meanings(WordList words, List<String> names) {
    static Meanings of(Map<String, String> firsts) {
      List<String> names =
          Stream.concat(Stream.of(""), firsts.values().stream()).distinct().toList();
      Map<String, Integer> numbers = new HashMap<>();
      firsts.forEach((word, first) -> numbers.put(word, names.indexOf(first)));
      return new Meanings(new WordList(numbers), names);
    }

    String at(Words text, int i) {
      return names.get(text.find(i, words));
    }
  }

  private PartWords() {}

  /** What the word counts as a caption, or else nothing. */
  static String caption(Words words, int i) {
    return CAPTIONS.at(words, i);
  }

  /** The kind of extra that the word names, such as "supplement", or else nothing. */
  static String extra(Words words, int i) {
    return EXTRAS.at(words, i);
  }

  /**
   * A word as a number in digits, with any letter, or else nothing. Where a number is expected, any
   * Roman numeral counts.
   */
  static String number(Words words, int i, boolean expected) {
    int start = words.length(i) > 0 && isSmallLetter(words.byteAt(i, 0)) ? 1 : 0;
    if (words.isDigit(i, start)) {
      return withDigits(words, i, start);
    }
    int roman = expected ? words.find(i, ROMANS) : 0;
    int number =
        roman > 0 ? roman : Math.max(NumberNormalizers.numeral(words, i), words.find(i, ORDINALS));
    return number > 0 ? Integer.toString(number) : "";
  }

  /** A word such as "b02", "2nd" or "2a", without leading zeros and an ordinal's ending. */
  private static String withDigits(Words words, int i, int start) {
    int end = words.digitsEnd(i, start);
    for (int at = end; at < words.length(i); at++) {
      if (!isSmallLetter(words.byteAt(i, at)) && !words.isDigit(i, at)) {
        return "";
      }
    }
    String word = words.text(i);
    boolean ordinal =
        words.findEnding(i, end, SUFFIXES) > 0
            || (end == word.length() - 1
                && word.endsWith("e")
                && words.isIn(i - 1, FRENCH_CAPTIONS));
    return word.substring(0, start)
        .concat(
            word.substring(
                NumberNormalizers.afterZeros(words, i, start, end), ordinal ? end : word.length()));
  }

  private static boolean isSmallLetter(int c) {
    return c >= 'a' && c <= 'z';
  }
}
