package org.evenmatch.warmup;

import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;

/**
 * Makes up texts from rules. A rule lists its alternatives between bars, the likeliest first. In an
 * alternative, <code>{name}</code> stands for another rule, {@code #} for a digit, {@code ~} for a
 * word, {@code ^} for a word with a capital, and {@code _} for a space.
 */
final class RandomGrammar {
  private static final String CONSONANTS = "tnrslcdmhpbgwvfk";
  private static final String VOWELS = "eaioue";
  private static final int WORD_BITS = 17;

  private final Map<String, List<String>> rules = new HashMap<>();

  /** Takes rules in the syntax of {@link Properties}. */
  RandomGrammar(String text) throws IOException {
    Properties written = new Properties();
    written.load(new StringReader(text));
    written.stringPropertyNames().forEach(name -> define(name, written.getProperty(name)));
  }

  void define(String name, String rule) {
    rules.put(name, List.of(rule.split("\\|", -1)));
  }

  String expand(String name, SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    expand(name, random, text);
    return text.toString();
  }

  private void expand(String name, SplittableRandom random, StringBuilder text) {
    List<String> alternatives = Objects.requireNonNull(rules.get(name), name);
    // The chances fall evenly from the first to the last.
    int fromLast = (int) (alternatives.size() * Math.sqrt(random.nextDouble()));
    String chosen = alternatives.get(alternatives.size() - 1 - fromLast);
    int at = 0;
    while (at < chosen.length()) {
      char sign = chosen.charAt(at++);
      switch (sign) {
        case '{' -> {
          int end = chosen.indexOf('}', at);
          expand(chosen.substring(at, end), random, text);
          at = end + 1;
        }
        case '#' -> text.append(random.nextInt(10));
        case '~', '^' -> addWord(random, sign == '^', text);
        case '_' -> text.append(' ');
        default -> text.append(sign);
      }
    }
  }

  /** As in a language, a few words are common and most are rare. */
  private static void addWord(SplittableRandom random, boolean capital, StringBuilder text) {
    SplittableRandom word = new SplittableRandom(random.nextInt(8 << random.nextInt(WORD_BITS)));
    int length = 3 + word.nextInt(6) + word.nextInt(6);
    for (int i = 0; i < length; i++) {
      String letters = i % 2 == 1 || word.nextInt(8) == 0 ? VOWELS : CONSONANTS;
      char letter = letters.charAt(word.nextInt(letters.length()));
      text.append(capital && i == 0 ? Character.toUpperCase(letter) : letter);
    }
  }
}
