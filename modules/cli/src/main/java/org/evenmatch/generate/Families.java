package org.evenmatch.generate;

import java.util.Arrays;

/**
 * The records outside the big blocks. A family is one small block plus up to two strays, which can
 * meet it only through an identifier. Families take their shapes from a repeating deck, so that any
 * number of them can be located and counted at once; their text never repeats.
 */
final class Families {
  private static final int DECK = 8_192;

  private final Copy[][] deck = new Copy[DECK][];
  private final Ranges ranges;

  Families(long seed, double changes) {
    for (int i = 0; i < DECK; i++) {
      deck[i] = shape(new SplitMix64(seed, SplitMix64.Topic.FAMILY, i));
      change(deck[i], changes, new SplitMix64(seed, SplitMix64.Topic.CHANGE, -1L - i));
    }
    ranges = new Ranges(Arrays.stream(deck).mapToLong(family -> family.length).toArray());
  }

  /** The family that holds a record, and the number of its first record. */
  record Family(long start, Copy[] copies) {
    long end() {
      return start + copies.length;
    }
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
      pairs += records / ranges.total() * pairs(deck[i], deck[i].length);
      pairs += pairs(deck[i], Math.clamp(rest - ranges.start(i), 0, deck[i].length));
    }
    return pairs;
  }

  private static int pairs(Copy[] copies, int count) {
    int pairs = 0;
    for (int right = 1; right < count; right++) {
      for (int left = 0; left < right; left++) {
        pairs += copies[left].sharesKeyWith(copies[right]) ? 1 : 0;
      }
    }
    return pairs;
  }

  private static Copy[] shape(SplitMix64 random) {
    int block = random.between(3, 10);
    int strays = random.chance(0.7) ? 0 : random.chance(0.8) ? 1 : 2;
    Copy[] copies = new Copy[block + strays];
    int edition = 0;
    for (int i = 0; i < block; i++) {
      edition = random.chance(0.15) ? i : edition;
      copies[i] = Copy.of(Copy.Heading.INTACT, edition, random);
    }
    for (int i = block; i < copies.length; i++) {
      Copy.Heading heading =
          random.chance(0.6)
              ? Copy.Heading.MISTYPED
              : random.chance(0.9) ? Copy.Heading.NO_AUTHOR : Copy.Heading.NO_TITLE;
      copies[i] = Copy.of(heading, copies[random.below(block)].edition(), random);
    }
    return copies;
  }

  /**
   * A changed record gets its identifiers anew; a stray joins the block, and a member may leave.
   */
  private static void change(Copy[] copies, double share, SplitMix64 random) {
    for (int i = 0; i < copies.length; i++) {
      if (random.chance(share)) {
        boolean leaves = copies[i].heading() == Copy.Heading.INTACT && random.chance(0.25);
        Copy.Heading heading = leaves ? Copy.Heading.MISTYPED : Copy.Heading.INTACT;
        copies[i] = Copy.of(heading, copies[i].edition(), random).changedTo(heading);
      }
    }
  }
}
