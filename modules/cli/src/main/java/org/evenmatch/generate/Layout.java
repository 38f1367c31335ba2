package org.evenmatch.generate;

import java.util.stream.LongStream;

/**
 * Who shares keys with whom. Records are numbered with the big blocks first and the families after
 * them. One more giant, the set, shares an ISBN: the first records of the first block, and the
 * first families.
 */
final class Layout {
  /** The number of equally large first blocks. */
  static final int GIANTS = 5;

  private static final int LARGEST = 16;

  /** In a big block, every ten records are four editions of one to four copies. */
  private static final int[] PLACE_IN_EDITION = {0, 0, 1, 0, 1, 2, 0, 1, 2, 3};

  /** How a block's titles and publishers vary. */
  enum Kind {
    DISTINCT,
    REPETITIVE,
    SMALL
  }

  /**
   * A record's part in the night.
   *
   * @param block the number of the first record of its block under the first rule
   * @param largest whether its block is one of those that hold nearly all pairs
   * @param family the number of the first record of its family
   */
  record Role(
      long number, Kind kind, long block, long family, Copy copy, boolean inSet, boolean largest) {
    long entity() {
      return family + copy.edition();
    }
  }

  private final long seed;
  private final double changes;
  private final long records;
  private final Ranges blocks;
  private final Families families;
  private final long setInBlock;
  private final long setInFamilies;

  /**
   * With no records beyond its one big block, the night has no set and that block is repetitive.
   */
  Layout(long seed, double changes, Ranges blocks, long records) {
    this.seed = seed;
    this.changes = changes;
    this.records = records;
    this.blocks = blocks;
    families = new Families(seed, changes);
    long small = records - blocks.total();
    setInBlock = small == 0 ? 0 : blocks.size(0) * 9 / 10;
    setInFamilies = Math.min(small, families.find(blocks.size(0) - setInBlock - 1).end());
  }

  long records() {
    return records;
  }

  Ranges blocks() {
    return blocks;
  }

  long setSize() {
    return setInBlock + setInFamilies;
  }

  /** The set's pairs that the first block does not have. */
  long setPairs() {
    return allPairs(setSize()) - allPairs(setInBlock);
  }

  long pairs() {
    long pairs =
        setPairs() + families.pairs(records - blocks.total()) - families.pairs(setInFamilies);
    for (int block = 0; block < blocks.count(); block++) {
      pairs += allPairs(blocks.size(block));
    }
    return pairs;
  }

  Role role(long number) {
    if (number >= blocks.total()) {
      long small = number - blocks.total();
      Families.Family family = families.find(small);
      long start = blocks.total() + family.start();
      return new Role(
          number,
          Kind.SMALL,
          start,
          start,
          family.copies()[(int) (number - start)],
          small < setInFamilies,
          false);
    }
    int block = blocks.find(number);
    long start = blocks.start(block);
    Copy copy =
        Copy.of(Copy.Heading.INTACT, 0, new SplitMix64(seed, SplitMix64.Topic.COPY, number));
    if (new SplitMix64(seed, SplitMix64.Topic.CHANGE, number).chance(changes)) {
      copy = copy.changedTo(Copy.Heading.INTACT);
    }
    Kind kind = block % 2 == 0 && records > blocks.total() ? Kind.DISTINCT : Kind.REPETITIVE;
    long family = number - PLACE_IN_EDITION[(int) ((number - start) % PLACE_IN_EDITION.length)];
    return new Role(number, kind, start, family, copy, number < setInBlock, block < LARGEST);
  }

  /** Every record that could share a key with this one, each once, itself included. */
  LongStream neighbours(long number) {
    Role role = role(number);
    long end =
        role.kind() == Kind.SMALL
            ? Math.min(records, blocks.total() + families.find(number - blocks.total()).end())
            : blocks.end(blocks.find(number));
    if (!role.inSet()) {
      return LongStream.range(role.block(), end);
    }
    return LongStream.concat(
        LongStream.range(0, role.kind() == Kind.SMALL ? setInBlock : end),
        LongStream.range(blocks.total(), blocks.total() + setInFamilies));
  }

  static long allPairs(long records) {
    return records * (records - 1) / 2;
  }
}
