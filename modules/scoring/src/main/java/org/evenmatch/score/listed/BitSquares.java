package org.evenmatch.score.listed;

/** Transposes squares of 64 by 64 bits: bit j of word i becomes bit i of word j. */
final class BitSquares {
  /** For each power of two, the bits whose index lacks it. */
  private static final long[] LOW_HALVES = {
    0x5555555555555555L,
    0x3333333333333333L,
    0x0F0F0F0F0F0F0F0FL,
    0x00FF00FF00FF00FFL,
    0x0000FFFF0000FFFFL,
    0x00000000FFFFFFFFL
  };

  private BitSquares() {}

  /** For a square that has only the low {@code width} bits of each word. */
  static void toPlanes(long[] square, int width) {
    for (int power = LOW_HALVES.length - 1; power >= 0; power--) {
      swap(square, power, width);
    }
  }

  /** For a square that has only its first {@code width} words. */
  static void fromPlanes(long[] square, int width) {
    for (int power = 0; power < LOW_HALVES.length; power++) {
      swap(square, power, width);
    }
  }

  /** In each square of side {@code 2 << power} that can have bits, swaps two opposite quarters. */
  private static void swap(long[] square, int power, int width) {
    int side = 1 << power;
    long lowHalves = LOW_HALVES[power];
    int words = Math.min(Long.SIZE, (width + 2 * side - 1) & -(2 * side));
    for (int i = 0; i < words / 2; i++) {
      int upper = i + (i & -side);
      long change = ((square[upper] >>> side) ^ square[upper + side]) & lowHalves;
      square[upper] ^= change << side;
      square[upper + side] ^= change;
    }
  }
}
