package org.evenmatch.generate;

/**
 * How a block's lower-case ASCII text is written out, one character for one. After folding, two
 * texts in a script have the same prefix exactly if they had it before.
 */
enum Script {
  LATIN,
  ACCENTED,
  CYRILLIC,
  HAN;

  private static final String ACCENTED_LETTERS = "ábçdéfghíjklmñöpqřštüvwxyž";
  private static final String CYRILLIC_LETTERS = "абцдефгхижклмнопчрстувшщыз";
  private static final int FIRST_HAN = 0x4E00;

  static Script pick(SplitMix64 random) {
    int percent = random.below(100);
    return percent < 84 ? LATIN : percent < 94 ? ACCENTED : percent < 98 ? CYRILLIC : HAN;
  }

  /** Capitals and accents differ from record to record, and fold away. */
  String write(String text, boolean capitals, SplitMix64 random) {
    char[] written = text.toCharArray();
    if (this != LATIN) {
      int previous = 0;
      for (int i = 0; i < written.length; i++) {
        int letter = written[i] - 'a';
        if (letter >= 0) {
          written[i] = letter(letter, previous, random);
          previous = letter;
        }
      }
    }
    for (int i = 0; i < (capitals ? written.length : 1); i++) {
      written[i] = Character.toUpperCase(written[i]);
    }
    return new String(written);
  }

  private char letter(int letter, int previous, SplitMix64 random) {
    return switch (this) {
      case ACCENTED -> random.chance(0.1) ? ACCENTED_LETTERS.charAt(letter) : (char) ('a' + letter);
      case CYRILLIC -> CYRILLIC_LETTERS.charAt(letter);
      // The previous letter takes part, for an alphabet of hundreds of characters.
      case HAN -> (char) (FIRST_HAN + 29 * (26 * previous + letter));
      case LATIN -> (char) ('a' + letter);
    };
  }
}
