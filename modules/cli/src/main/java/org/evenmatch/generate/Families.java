package org.evenmatch.generate;

import java.util.Arrays;

/**
 * The records outside the big blocks. A family is one block plus up to two strays, which can meet
 * it only through a key of their edition. Families take their shapes from a repeating deck, so that
 * any number of them can be located and counted at once; their text never repeats.
 */
final class Families {
  private static final int DECK = 8_192;

  @SuppressWarnings("ArrayRecordComponent")
  record Shape(Kind kind, Copy[] copies) {}

  /** The family that holds a record, and the number of its first record. */
  record Family(long start, Shape shape) {
    long end() {
      return start + shape.copies().length;
    }
  }

  private final Shape[] deck = new Shape[DECK];
  private final Ranges ranges;

  Families(long seed, Profile profile) {
    Arrays.setAll(deck, i -> profile.family(new SplitMix64(seed, SplitMix64.Topic.FAMILY, i)));
    ranges = new Ranges(Arrays.stream(deck).mapToLong(shape -> shape.copies().length).toArray());
  }

  Family find(long record) {
    long inDeck = record % ranges.total();
    int shape = ranges.find(inDeck);
    return new Family(record - inDeck + ranges.start(shape), deck[shape]);
  }

  /** The pairs among the first so many records. */
  long pairs(long records) {
    long rest = records % ranges.total();
    long pairs = 0;
    for (int i = 0; i < DECK; i++) {
      Copy[] copies = deck[i].copies();
      pairs += records / ranges.total() * pairs(copies, copies.length);
      pairs += pairs(copies, Math.clamp(rest - ranges.start(i), 0, copies.length));
    }
    return pairs;
  }

  /** The pairs among the first so many copies of one family. Only strays are compared. */
  static int pairs(Copy[] copies, int count) {
    int intact = count;
    int pairs = 0;
    for (int stray = 0; stray < count; stray++) {
      if (!copies[stray].isIntact()) {
        intact--;
        for (int other = 0; other < count; other++) {
          boolean once = other < stray || copies[other].isIntact();
          pairs += once && copies[stray].sharesKeyWith(copies[other]) ? 1 : 0;
        }
      }
    }
    return pairs + (int) Layout.allPairs(intact);
  }
}
