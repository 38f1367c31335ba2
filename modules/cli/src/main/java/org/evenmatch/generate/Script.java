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

  /** The largest blocks are always Latin, so that a night's cost hardly depends on its seed. */
  static Script pick(Layout.Role role, SplitMix64 block) {
    int percent = block.below(100);
    Script script = percent < 84 ? LATIN : percent < 94 ? ACCENTED : percent < 98 ? CYRILLIC : HAN;
    return role.largest() && script != ACCENTED ? LATIN : script;
  }

  /** Capitals and accents differ from record to record, and fold away. */
  String write(String text, boolean capitals, SplitMix64 random) {
    char[] written = withLetters(text, random).toCharArray();
    for (int i = 0; i < (capitals ? written.length : 1); i++) {
      written[i] = Character.toUpperCase(written[i]);
    }
    return new String(written);
  }

  /** Replaces the small letters, and leaves all else. */
  String withLetters(String text, SplitMix64 random) {
    if (this == LATIN) {
      return text;
    }
    char[] written = text.toCharArray();
    int previous = 0;
    for (int i = 0; i < written.length; i++) {
      int letter = written[i] - 'a';
      if (letter >= 0) {
        written[i] = letter(letter, previous, random);
        previous = letter;
      }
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
