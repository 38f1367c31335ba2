package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Kernels for <i>lines</i>, which have a bit for each column and a multiple of eight words. They
 * use no vector masks, which AVX2 lacks.
 */
public final class Lines {
  static final VectorSpecies<Long> LONGS = Lanes.INTS.withLanes(long.class);
  private static final VectorSpecies<Short> SHORTS = Lanes.INTS.withLanes(short.class);

  /** The words of a vector. */
  public static final int STEP = LONGS.length();

  private static final int SUMS = SHORTS.length();

  // They move the sign of word n to bit n.
  private static final long[] SHIFTS = LongStream.range(0, 64).map(n -> 63 - n).toArray();
  private static final long[] BITS = LongStream.range(0, 64).map(n -> 1L << n).toArray();

  private Lines() {}

  public static int words(int columns) {
    return Math.ceilDiv(columns, 512) * 8;
  }

  /** The first word of the vector that holds a column. */
  public static int firstWord(int column) {
    return column >> 6 & -STEP;
  }

  /** Where {@link #sum} puts a column. It reorders the columns only within a vector. */
  public static int placeOfSum(int column) {
    int within = column & (Long.SIZE * STEP - 1);
    return column - within + (within & 15) * SUMS + (within >> 4);
  }

  /**
   * Divides {@code open} into the bits that {@code line} has, and the rest. Returns the
   * <i>spread</i> of the first, under that of the rest in the upper half. A spread is the number of
   * places in a vector at which any vector has a bit, which is cheaper than a count.
   */
  public static long split(long[] open, long[] line, long[] hits, long[] rest, int from) {
    LongVector anyHit = LongVector.zero(LONGS);
    LongVector anyRest = anyHit;
    for (int word = from; word < open.length; word += STEP) {
      LongVector all = LongVector.fromArray(LONGS, open, word);
      LongVector both = all.and(LongVector.fromArray(LONGS, line, word));
      LongVector others = all.lanewise(XOR, both);
      both.intoArray(hits, word);
      others.intoArray(rest, word);
      anyHit = both.or(anyHit);
      anyRest = others.or(anyRest);
    }
    LongVector none = LongVector.zero(LONGS);
    return none.or(anyRest)
        .lanewise(BIT_COUNT)
        .lanewise(LSHL, Integer.SIZE)
        .add(none.or(anyHit).lanewise(BIT_COUNT))
        .reduceLanes(ADD);
  }

  /** The bits of a line, under the number of columns in which another differs in the upper half. */
  public static long countAndDistance(long[] line, long[] other, int from) {
    LongVector counts = LongVector.zero(LONGS);
    for (int word = from; word < line.length; word += STEP) {
      LongVector bits = LongVector.fromArray(LONGS, line, word);
      counts =
          bits.lanewise(XOR, LongVector.fromArray(LONGS, other, word))
              .lanewise(BIT_COUNT)
              .lanewise(LSHL, Integer.SIZE)
              .add(bits.lanewise(BIT_COUNT))
              .add(counts);
    }
    return counts.reduceLanes(ADD);
  }

  /** A bit for each of up to 64 words in which two lines differ, the first word lowest. */
  public static long differingWords(long[] line, long[] other, int from, int to) {
    LongVector words = LongVector.zero(LONGS);
    for (int word = from; word < to; word += STEP) {
      LongVector bits =
          LongVector.fromArray(LONGS, line, word)
              .lanewise(XOR, LongVector.fromArray(LONGS, other, word));
      words =
          LongVector.zero(LONGS)
              .sub(bits)
              .or(bits)
              .lanewise(LSHR, LongVector.fromArray(LONGS, SHIFTS, word - from))
              .and(LongVector.fromArray(LONGS, BITS, word - from))
              .or(words);
    }
    return words.reduceLanes(OR);
  }

  public static boolean isEmpty(long[] line, int from) {
    LongVector any = LongVector.zero(LONGS);
    for (int word = from; word < line.length; word += STEP) {
      any = LongVector.fromArray(LONGS, line, word).or(any);
    }
    return any.reduceLanes(OR) == 0;
  }

  /** For so few words, it is several times as fast as the JIT's unrolled fill. */
  public static void clear(long[] line) {
    LongVector zero = LongVector.zero(LONGS);
    for (int word = 0; word < line.length; word += STEP) {
      zero.intoArray(line, word);
    }
  }

  public static void unite(long[] one, long[] other, long[] union) {
    for (int word = 0; word < union.length; word += STEP) {
      LongVector.fromArray(LONGS, one, word)
          .or(LongVector.fromArray(LONGS, other, word))
          .intoArray(union, word);
    }
  }

  /** Gives each column {@code base}, plus the change of each line that has its bit, in 16 bits. */
  public static void sum(
      long base, long[][] lines, long[] changes, int count, int from, int to, short[] sums) {
    for (int word = from; word < to; word += STEP) {
      sumEight(base, lines, changes, count, word, 0, sums);
      sumEight(base, lines, changes, count, word, 8, sums);
    }
  }

  /** Takes eight bits of each 16, each moved into the sign, which a shift then makes a mask. */
  private static void sumEight(
      long base, long[][] lines, long[] changes, int count, int word, int skipped, short[] sums) {
    ShortVector s7 = ShortVector.broadcast(SHORTS, (short) base);
    ShortVector s6 = s7;
    ShortVector s5 = s7;
    ShortVector s4 = s7;
    ShortVector s3 = s7;
    ShortVector s2 = s7;
    ShortVector s1 = s7;
    ShortVector s0 = s7;
    for (int line = 0; line < count; line++) {
      ShortVector change = ShortVector.broadcast(SHORTS, (short) changes[line]);
      ShortVector bits =
          LongVector.fromArray(LONGS, lines[line], word)
              .lanewise(LSHL, skipped)
              .reinterpretAsShorts();
      s7 = s7.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s6 = s6.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s5 = s5.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s4 = s4.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s3 = s3.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s2 = s2.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s1 = s1.add(bits.lanewise(ASHR, 15).and(change));
      bits = bits.add(bits);
      s0 = s0.add(bits.lanewise(ASHR, 15).and(change));
    }
    int at = Long.SIZE * word + (8 - skipped) * SUMS;
    s0.intoArray(sums, at);
    s1.intoArray(sums, at + SUMS);
    s2.intoArray(sums, at + 2 * SUMS);
    s3.intoArray(sums, at + 3 * SUMS);
    s4.intoArray(sums, at + 4 * SUMS);
    s5.intoArray(sums, at + 5 * SUMS);
    s6.intoArray(sums, at + 6 * SUMS);
    s7.intoArray(sums, at + 7 * SUMS);
  }

  /** Finds those of some columns whose sums lie in a range. All numbers must be below 2^15. */
  public static void between(
      short[] sums, int least, int most, long[] columns, int from, long[] found) {
    ShortVector lowest = ShortVector.broadcast(SHORTS, (short) least);
    ShortVector highest = ShortVector.broadcast(SHORTS, (short) most);
    for (int word = from; word < found.length; word += STEP) {
      ShortVector outside = ShortVector.zero(SHORTS);
      for (int bit = 15; bit >= 0; bit--) {
        ShortVector sum = ShortVector.fromArray(SHORTS, sums, Long.SIZE * word + bit * SUMS);
        outside = outside.add(outside).sub(sum.sub(lowest).or(highest.sub(sum)).lanewise(ASHR, 15));
      }
      LongVector.fromArray(LONGS, columns, word)
          .and(outside.reinterpretAsLongs().not())
          .intoArray(found, word);
    }
  }
}
