package org.evenmatch.generate;

import java.util.List;
import org.evenmatch.generate.Copy.Heading;
import org.evenmatch.generate.Families.Shape;

/** The sort of records that a night has, and how often each sort of block and key occurs. */
public enum Profile {
  /** JSON Lines with five compared fields, under a job file of their own. */
  FIVE_FIELDS(1.2, 11, Kind.DISTINCT, Kind.REPETITIVE) {
    @Override
    Shape family(SplitMix64 random) {
      return work(random.between(3, 10), 0.15, random);
    }

    @Override
    Heading stray(SplitMix64 random) {
      return random.chance(0.6)
          ? Heading.MISTYPED
          : random.chance(0.9) ? Heading.NO_AUTHOR : Heading.NO_TITLE;
    }

    @Override
    Copy copy(Heading heading, int edition, SplitMix64 random) {
      int bindings = random.chance(0.3) ? 0 : random.chance(0.8) ? 1 : random.between(2, 3);
      return new Copy(heading, edition, bindings | (random.chance(0.4) ? 0 : Copy.OCLC));
    }
  },

  /** Whole MARC records, under the preset. */
  MARC(1.22, 256, Kind.REPETITIVE, Kind.DISTINCT, Kind.SERIES) {
    @Override
    Shape family(SplitMix64 random) {
      if (random.chance(0.015)) {
        return middleBlock(random);
      }
      int size = random.chance(0.7) ? random.between(3, 10) : random.between(1, 2);
      return work(size, 0.3, random);
    }

    // Real catalogues have about 15 pairs a record in blocks of 11 to 255 records.
    private Shape middleBlock(SplitMix64 random) {
      Copy[] copies = new Copy[(int) (11 * StrictMath.pow(256 / 11.0, random.fraction()))];
      int percent = random.below(100);
      Kind kind =
          percent < 45
              ? Kind.DISTINCT
              : percent < 75 ? Kind.AGENCY : percent < 90 ? Kind.REPETITIVE : Kind.SERIES;
      describeEditions(copies, copies.length, 0.8, random);
      return new Shape(kind, copies);
    }

    @Override
    Heading stray(SplitMix64 random) {
      return Heading.MISTYPED;
    }

    // As in real blocks of these kinds, nearly every title differs, so few joins can be shared.
    @Override
    int placeInEdition(Kind kind, long placeInBlock) {
      if (kind == Kind.REPETITIVE) {
        return super.placeInEdition(kind, placeInBlock);
      }
      return placeInBlock % 20 == 1 ? 1 : 0;
    }

    // No pair depends on an ISBN or LCCN, so the preset may drop those that look wrong.
    @Override
    Copy copy(Heading heading, int edition, SplitMix64 random) {
      int marks =
          (random.chance(0.85) ? Copy.OCLC : 0) | (random.chance(0.9) ? Copy.YEAR_AND_EXTENT : 0);
      if (heading == Heading.INTACT) {
        marks |= random.chance(0.7) ? 0 : random.chance(0.8) ? 1 : random.between(2, 3);
        marks |= random.chance(0.15) ? Copy.LCCN : 0;
      }
      return new Copy(heading, edition, marks);
    }
  };

  private static final int[] PLACE_IN_EDITION = {0, 0, 1, 0, 1, 2, 0, 1, 2, 3};

  private final double decay;
  private final int smallestBigBlock;

  @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable list.
  private final List<Kind> bigKinds;

  Profile(double decay, int smallestBigBlock, Kind... bigKinds) {
    this.decay = decay;
    this.smallestBigBlock = smallestBigBlock;
    this.bigKinds = List.of(bigKinds);
  }

  /** The power of its rank by which a big block is smaller than the giants. */
  double decay() {
    return decay;
  }

  int smallestBigBlock() {
    return smallestBigBlock;
  }

  /** The big blocks take these kinds in turn. */
  List<Kind> bigKinds() {
    return bigKinds;
  }

  /** In a big block, every ten records are four editions of one to four copies. */
  int placeInEdition(Kind kind, long placeInBlock) {
    return PLACE_IN_EDITION[(int) (placeInBlock % PLACE_IN_EDITION.length)];
  }

  abstract Shape family(SplitMix64 random);

  abstract Heading stray(SplitMix64 random);

  /** A copy of an edition, with some of that edition's keys. */
  abstract Copy copy(Heading heading, int edition, SplitMix64 random);

  /** A small block, and up to two strays. */
  final Shape work(int block, double newEdition, SplitMix64 random) {
    int strays = random.chance(0.7) ? 0 : random.chance(0.8) ? 1 : 2;
    Copy[] copies = new Copy[block + strays];
    describeEditions(copies, block, newEdition, random);
    for (int i = block; i < copies.length; i++) {
      Heading heading = stray(random);
      copies[i] = copy(heading, copies[random.below(block)].edition(), random);
    }
    return new Shape(Kind.SMALL, copies);
  }

  final void describeEditions(Copy[] copies, int count, double newEdition, SplitMix64 random) {
    int edition = 0;
    for (int i = 0; i < count; i++) {
      edition = random.chance(newEdition) ? i : edition;
      copies[i] = copy(Heading.INTACT, edition, random);
    }
  }
}
