package org.evenmatch.generate;

/**
 * Over four billion different words of eight letters. No two vowels meet in one, so that no
 * normalizer of spelling can make two of them equal, and no forename starts like one.
 */
final class Stems {
  static final int LENGTH = 8;

  private static final String CONSONANTS = "bcdfghjklmnprstvwz";
  private static final String VOWELS = "aeiouy";
  private static final String[] PATTERNS = {
    "CVCVCVCC", "CCVCVCVC", "VCCVCVCC", "CVCCVCVC", "CCVCCVCV",
    "VCVCCVCC", "CVCVCCVC", "CCVCVCCV", "VCCVCCVC", "CVCCVCCV"
  };
  private static final long COUNT =
      PATTERNS.length
          * Math.powExact((long) CONSONANTS.length(), 5)
          * Math.powExact((long) VOWELS.length(), 3);

  private final Permutation order;

  Stems(long seed) {
    order = new Permutation(COUNT, new SplitMix64(seed, SplitMix64.Topic.ORDER, 5).next());
  }

  String word(long number) {
    long rest = order.forward(number);
    String pattern = PATTERNS[(int) (rest % PATTERNS.length)];
    int letters = (int) (rest / PATTERNS.length);
    char[] word = new char[LENGTH];
    for (int i = 0; i < LENGTH; i++) {
      String choices = pattern.charAt(i) == 'C' ? CONSONANTS : VOWELS;
      word[i] = choices.charAt(letters % choices.length());
      letters /= choices.length();
    }
    return new String(word);
  }

  /** Four letters, so that a key of twelve also holds the whole stem that follows. */
  static String forename(SplitMix64 random) {
    return new String(
        new char[] {
          pick(CONSONANTS, random),
          pick("aeio", random),
          pick("aiou", random),
          pick("lmnrs", random)
        });
  }

  private static char pick(String letters, SplitMix64 random) {
    return letters.charAt(random.below(letters.length()));
  }
}
