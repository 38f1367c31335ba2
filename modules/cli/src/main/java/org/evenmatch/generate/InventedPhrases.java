package org.evenmatch.generate;

import java.util.Arrays;
import java.util.function.Function;

/** A stock of made-up phrases. As in real catalogues, the k-th is drawn in proportion to 1/k. */
final class InventedPhrases {
  private static final String[] GLUE = {"of", "the", "and", "in", "for", "of the", "to", "on"};
  private static final String[] BODIES = {
    "Department of", "Office of", "Committee on", "Bureau of", "Institute for", "Council for"
  };

  /** The commonest words of real titles are less common than those of other stocks. */
  private static final InventedPhrases WORDS = new InventedPhrases(0, 3, 15, RandomWords::word);

  static final InventedPhrases NAMES =
      new InventedPhrases(1, 2, 13, random -> capital(RandomWords.word(random)));
  static final InventedPhrases REGIONS = new InventedPhrases(2, 3, 7, random -> name(random));
  static final InventedPhrases PLACES =
      new InventedPhrases(3, 0, 11, random -> NAMES.pick(random) + ", " + REGIONS.pick(random));
  static final InventedPhrases UNITS =
      new InventedPhrases(4, 0, 12, random -> random.pick(BODIES) + " " + name(random));
  static final InventedPhrases PUBLISHERS =
      new InventedPhrases(
          5,
          0,
          14,
          random ->
              random.chance(0.5)
                  ? capital(RandomWords.publisher(random))
                  : name(random) + " " + UNITS.pick(random));
  static final InventedPhrases SERIES =
      new InventedPhrases(6, 0, 12, random -> capital(words(2, 6, 0.3, random)));
  static final InventedPhrases TOPICS =
      new InventedPhrases(7, 0, 13, random -> capital(words(1, 3, 0, random)));
  static final InventedPhrases NOTES =
      new InventedPhrases(8, 0, 8, random -> capital(words(3, 10, 0.1, random)));

  private final int flat;
  private final int bits;
  private final String[] phrases;

  /** The stock has about 2^bits phrases, of which the first 2^flat are equally common. */
  private InventedPhrases(int number, int flat, int bits, Function<SplitMix64, String> make) {
    this.flat = flat;
    this.bits = bits;
    SplitMix64 random = new SplitMix64(0, SplitMix64.Topic.VOCABULARY, 1 + number);
    phrases = new String[(1 << bits) - (1 << flat)];
    Arrays.setAll(phrases, _ -> make.apply(random));
  }

  String pick(SplitMix64 random) {
    int octave = 1 << random.between(flat, bits - 1);
    return phrases[octave + random.below(octave) - (1 << flat)];
  }

  String get(int index) {
    return phrases[index];
  }

  /** From {@code least} to {@code most} words, of which a share are names, with small words. */
  static String words(int least, int most, double names, SplitMix64 random) {
    StringBuilder text = new StringBuilder(96);
    for (int left = random.between(least, most); left > 0; left--) {
      text.append(random.chance(names) ? NAMES.pick(random) : WORDS.pick(random));
      if (left > 1) {
        text.append(' ');
        if (random.chance(0.3)) {
          text.append(random.pick(GLUE)).append(' ');
        }
      }
    }
    return text.toString();
  }

  static String name(SplitMix64 random) {
    String names = NAMES.pick(random);
    return random.chance(0.5) ? names + " " + NAMES.pick(random) : names;
  }

  static String capital(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }
}
