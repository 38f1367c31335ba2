package org.evenmatch.generate;

/** Made-up words, and titles, names and typing slips made of them. Lower-case ASCII throughout. */
final class RandomWords {
  /** The characters of a title, and of an author, that the first blocking rule reads. */
  static final int TITLE_KEY = 12;

  static final int AUTHOR_KEY = 4;

  /** Never part of an opening, so inserting it there gives a key that no block has. */
  static final char STRAY_LETTER = 'x';

  private static final String VOWELS = "aeiou";
  private static final String CONSONANTS = "bcdfghjklmnprstvwz";
  private static final String[] ONSETS = {
    "b", "c", "d", "f", "g", "h", "l", "m", "n", "p", "r", "s", "t", "v", "w", "st", "ch", "th",
    "br"
  };
  private static final String[] ENDINGS = {"", "", "n", "r", "s", "l"};
  private static final String[] GLUE = {"of", "the", "and", "in", "a", "for"};
  private static final String[] HOUSES = {
    "press", "books", "publishing", "and sons", "university press", "verlag"
  };
  private static final int OPENING_SYLLABLES = 5;
  private static final Permutation OPENINGS =
      new Permutation(
          Math.powExact((long) CONSONANTS.length() * VOWELS.length(), OPENING_SYLLABLES), 1);
  private static final int WORDS = 30_000;
  private static final int[] WORD_STARTS = new int[WORDS + 1];

  /** All words end to end, as separate strings would cost two cache misses a word. */
  private static final String VOCABULARY;

  static {
    SplitMix64 random = new SplitMix64(0, SplitMix64.Topic.VOCABULARY, 0);
    StringBuilder words = new StringBuilder();
    for (int i = 0; i < WORDS; i++) {
      for (int syllables = 1 + random.below(2) + random.below(2); syllables > 0; syllables--) {
        words.append(syllable(random));
      }
      WORD_STARTS[i + 1] = words.length();
    }
    VOCABULARY = words.toString();
  }

  private RandomWords() {}

  /** Two words of eleven characters in all. Different numbers give different letters. */
  static String opening(long number, SplitMix64 random) {
    StringBuilder opening = new StringBuilder();
    long rest = OPENINGS.forward(number);
    for (int i = 0; i < OPENING_SYLLABLES; i++) {
      opening.append(CONSONANTS.charAt((int) (rest % CONSONANTS.length())));
      rest /= CONSONANTS.length();
      opening.append(VOWELS.charAt((int) (rest % VOWELS.length())));
      rest /= VOWELS.length();
    }
    return opening.insert(random.between(2, 8), ' ').toString();
  }

  /** Continues a text with words, cut at exactly this length. */
  static String extend(String start, int length, SplitMix64 random) {
    StringBuilder text = new StringBuilder(length + 16).append(start);
    while (text.length() < length) {
      text.append(' ').append(random.chance(0.25) ? random.pick(GLUE) : word(random));
    }
    text.setLength(length);
    if (text.charAt(length - 1) == ' ') {
      text.setCharAt(length - 1, 's');
    }
    return text.toString();
  }

  /** The surname has at least four letters. */
  static String name(SplitMix64 random) {
    return word(random) + syllable(random) + ", " + word(random);
  }

  static String publisher(SplitMix64 random) {
    return word(random) + " " + word(random) + " " + random.pick(HOUSES);
  }

  /** With the given chance, changes, adds, drops or swaps a letter after the first {@code kept}. */
  static String slip(String text, double chance, int kept, SplitMix64 random) {
    if (!random.chance(chance)) {
      return text;
    }
    int at = random.between(kept, text.length() - 2);
    char letter = (char) ('a' + random.below(26));
    StringBuilder typed = new StringBuilder(text);
    switch (random.below(4)) {
      case 0 -> typed.setCharAt(at, letter);
      case 1 -> typed.insert(at, letter);
      case 2 -> typed.deleteCharAt(at);
      default -> typed.deleteCharAt(at).insert(at + 1, text.charAt(at));
    }
    return typed.toString();
  }

  static String word(SplitMix64 random) {
    int word = random.below(WORDS);
    return VOCABULARY.substring(WORD_STARTS[word], WORD_STARTS[word + 1]);
  }

  private static String syllable(SplitMix64 random) {
    return random.pick(ONSETS)
        + VOWELS.charAt(random.below(VOWELS.length()))
        + random.pick(ENDINGS);
  }
}
