package org.evenmatch.generate;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;

/**
 * Who shares keys with whom. The first night's records are numbered with the big blocks first and
 * the families after them. One more giant, the set, shares an ISBN: the first records of the first
 * block, and the first families.
 *
 * <p>Each record has a spare, another copy of its edition that a later night may add. A spare's
 * number is the record's plus {@link #records}.
 */
final class Layout {
  /** The number of equally large first blocks. */
  static final int GIANTS = 5;

  private static final int LARGEST = 16;

  /**
   * A record's part in the night.
   *
   * @param version the night on which it was last added or changed, or 0
   * @param block the number of the first record of its block
   * @param largest whether its block is one of those that hold nearly all pairs
   * @param family the number of the first record of its family
   */
  record Role(
      long number,
      int version,
      Kind kind,
      long block,
      long family,
      Copy copy,
      boolean inSet,
      boolean largest) {
    long entity() {
      return family + copy.edition();
    }

    /** Differs for each version of each record. */
    long versionNumber() {
      return number + ((long) version << Integer.SIZE);
    }

    boolean sharesKeyWith(Role other) {
      return (inSet && other.inSet) || (block == other.block && copy.sharesKeyWith(other.copy));
    }
  }

  private final long seed;
  private final Profile profile;
  private final List<Kind> kinds;
  private final long records;
  private final Ranges blocks;
  private final Families families;
  private final long setInBlock;
  private final long setInFamilies;

  /** With no records beyond its one big block, the night has no set. */
  Layout(long seed, Profile profile, List<Kind> kinds, Ranges blocks, long records) {
    this.seed = seed;
    this.profile = profile;
    this.kinds = kinds;
    this.records = records;
    this.blocks = blocks;
    families = new Families(seed, profile);
    long small = records - blocks.total();
    setInBlock = small == 0 ? 0 : blocks.size(0) * 9 / 10;
    setInFamilies = Math.min(small, families.find(blocks.size(0) - setInBlock - 1).end());
  }

  /** On the first night. */
  long records() {
    return records;
  }

  Ranges blocks() {
    return blocks;
  }

  /** A night's totals. The set's members are counted apart from the first block and in it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Census(
      long records, long[] blocks, long setInBlock, long setInFamilies, long familyPairs) {
    long setSize() {
      return setInBlock + setInFamilies;
    }

    /** The set's pairs that the first block does not have. */
    long setPairs() {
      return allPairs(setSize()) - allPairs(setInBlock);
    }

    long pairs() {
      return setPairs() + familyPairs + LongStream.of(blocks).map(Layout::allPairs).sum();
    }
  }

  /**
   * Counts the first night from the plan, and then corrects what has been touched since.
   *
   * @param touched the records that have been changed or deleted, or whose spare has been added
   * @param versions gives each number's version, or {@link NightlyChanges#ABSENT}
   */
  Census census(BitSet touched, LongToIntFunction versions) {
    long[] sizes = LongStream.range(0, blocks.count()).map(i -> blocks.size((int) i)).toArray();
    long total = records;
    long inBlock = setInBlock;
    long inFamilies = setInFamilies;
    long pairs = families.pairs(records - blocks.total()) - families.pairs(setInFamilies);
    long recounted = blocks.total() + setInFamilies;
    for (int number = touched.nextSetBit(0); number >= 0; number = touched.nextSetBit(number + 1)) {
      int growth =
          (versions.applyAsInt(number) == NightlyChanges.ABSENT ? -1 : 0)
              + (versions.applyAsInt(number + records) == NightlyChanges.ABSENT ? 0 : 1);
      total += growth;
      if (number < blocks.total()) {
        sizes[blocks.find(number)] += growth;
        inBlock += number < setInBlock ? growth : 0;
      } else if (number < blocks.total() + setInFamilies) {
        inFamilies += growth;
      } else if (number >= recounted) {
        Families.Family family = families.find(number - blocks.total());
        recounted = Math.min(records, blocks.total() + family.end());
        pairs += gain(family, recounted, touched, versions);
      }
    }
    return new Census(total, sizes, inBlock, inFamilies, pairs);
  }

  /** How many more pairs a family has than on the first night. */
  private int gain(Families.Family family, long end, BitSet touched, LongToIntFunction versions) {
    Copy[] before = family.shape().copies();
    int start = (int) (blocks.total() + family.start());
    Copy[] now = new Copy[2 * before.length];
    int count = 0;
    for (int number = start; number < end; number++) {
      if (!touched.get(number)) {
        now[count++] = before[number - start];
        continue;
      }
      for (long each = number; each < 2 * records; each += records) {
        int version = versions.applyAsInt(each);
        if (version != NightlyChanges.ABSENT) {
          now[count++] = role(each, version).copy();
        }
      }
    }
    return Families.pairs(now, count) - Families.pairs(before, (int) (end - start));
  }

  /** A changed record gets its keys anew. A stray joins its block, and a member may leave. */
  Role role(long number, int version) {
    Role first = role(number % records);
    if (version == 0) {
      return first;
    }
    SplitMix64 random =
        new SplitMix64(seed, SplitMix64.Topic.CHANGE, number + ((long) version << Integer.SIZE));
    boolean leaves =
        first.kind() == Kind.SMALL
            && number < records
            && first.copy().isIntact()
            && random.chance(0.25);
    Copy copy =
        profile.copy(
            leaves ? Copy.Heading.MISTYPED : Copy.Heading.INTACT, first.copy().edition(), random);
    return new Role(
        number,
        version,
        first.kind(),
        first.block(),
        first.family(),
        copy,
        first.inSet(),
        first.largest());
  }

  /** On the first night. */
  Role role(long number) {
    if (number >= blocks.total()) {
      long small = number - blocks.total();
      Families.Family family = families.find(small);
      long start = blocks.total() + family.start();
      Copy copy = family.shape().copies()[(int) (number - start)];
      return new Role(
          number, 0, family.shape().kind(), start, start, copy, small < setInFamilies, false);
    }
    int block = blocks.find(number);
    long start = blocks.start(block);
    Copy copy =
        profile.copy(Copy.Heading.INTACT, 0, new SplitMix64(seed, SplitMix64.Topic.COPY, number));
    Kind kind = kinds.get(block % kinds.size());
    long family = number - profile.placeInEdition(kind, number - start);
    return new Role(number, 0, kind, start, family, copy, number < setInBlock, block < LARGEST);
  }

  /** Every record and spare that could share a key with this one, each once, itself included. */
  LongStream neighbours(Role role) {
    boolean inFamily = role.block() >= blocks.total();
    long end =
        inFamily
            ? Math.min(records, blocks.total() + families.find(role.block() - blocks.total()).end())
            : blocks.end(blocks.find(role.block()));
    LongStream numbers =
        role.inSet()
            ? LongStream.concat(
                LongStream.range(0, inFamily ? setInBlock : end),
                LongStream.range(blocks.total(), blocks.total() + setInFamilies))
            : LongStream.range(role.block(), end);
    return numbers.flatMap(number -> LongStream.of(number, number + records));
  }

  static long allPairs(long records) {
    return records * (records - 1) / 2;
  }
}
