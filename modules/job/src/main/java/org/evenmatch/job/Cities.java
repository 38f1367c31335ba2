package org.evenmatch.job;

import java.util.Map;

/** The large cities that catalogues name in several languages. */
final class Cities {
  private static final Map<String, String> ENGLISH = Lexicon.synonyms("city.english");

  private Cities() {}

  /** Puts the listed words into English. It follows fold. */
  static void english(Words words) {
    for (int i = 0; i < words.count(); i++) {
      String word = words.text(i);
      words.add(ENGLISH.getOrDefault(word, word));
    }
  }
}
