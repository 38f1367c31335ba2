package org.evenmatch.job;

import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ordinal numbers in words, after fold. */
final class Ordinals {
  private static final WordList WORDS =
      new WordList(
          Stream.concat(
                  Stream.of(german("e"), german("er"), german("es")),
                  Lexicon.lists("ordinal.words").stream())
              .toArray(String[]::new));
  private static final WordList ROUND = Lexicon.wordList("ordinal.round");

  /** The tens that stand before an ordinal, as in "twenty-second". */
  private static final WordList TENS = Lexicon.wordList("number.tens", "ordinal.tens");

  /** The words for which {@link #of} has a number. */
  static final WordList ALL = WordList.union(WORDS, ROUND);

  private static final WordList HUNDRED = new WordList("hundred");
  private static final WordList HUNDREDS = Lexicon.wordList("ordinal.hundreds");
  private static final WordList AND = new WordList("and et");

  /** A number, and the word after its last. */
  record Found(int number, int end) {}

  private Ordinals() {}

  /** What one word stands for, or else 0. */
  static int of(Words words, int i) {
    return Math.max(words.find(i, WORDS), 10 * words.find(i, ROUND));
  }

  /** The ordinal of one or more words that starts here, such as "one hundred and second". */
  static @Nullable Found at(Words words, int start) {
    int i = start;
    int number = 0;
    if (words.isIn(i, HUNDREDS) && words.isIn(i + 1, HUNDRED)) {
      number = 100 * words.find(i, HUNDREDS);
      i += words.isIn(i + 2, AND) ? 3 : 2;
    }
    int unit = i + (words.isIn(i + 1, AND) ? 2 : 1);
    if (words.isIn(i, TENS) && of(words, unit) > 0 && of(words, unit) < 10) {
      number += 10 * words.find(i, TENS);
      i = unit;
    }
    return of(words, i) == 0 ? null : new Found(number + of(words, i), i + 1);
  }

  /** From 1 to 99. */
  private static String german(String ending) {
    StringJoiner all = new StringJoiner(ending + " ", "", ending);
    Stream.of(
            "erst zweit dritt viert funft sechst siebt acht neunt zehnt elft zwolft dreizehnt vierzehnt funfzehnt sechzehnt siebzehnt achtzehnt neunzehnt"
                .split(" "))
        .forEach(all::add);
    for (String tens :
        "zwanzig dreissig vierzig funfzig sechzig siebzig achtzig neunzig".split(" ", -1)) {
      all.add(tens + "st");
      for (String unit : "ein zwei drei vier funf sechs sieben acht neun".split(" ", -1)) {
        all.add(unit + "und" + tens + "st");
      }
    }
    return all.toString();
  }
}
