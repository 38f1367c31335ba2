package org.evenmatch.score.listed;

/** Squares of 64 by 64 bits. */
final class BitSquares {
  private BitSquares() {}

  /** Makes bit j of word i bit i of word j. */
  static void transpose(long[] square) {
    swap(square, 32, 0x00000000FFFFFFFFL);
    swap(square, 16, 0x0000FFFF0000FFFFL);
    swap(square, 8, 0x00FF00FF00FF00FFL);
    swap(square, 4, 0x0F0F0F0F0F0F0F0FL);
    swap(square, 2, 0x3333333333333333L);
    swap(square, 1, 0x5555555555555555L);
  }

  /** In each square of twice this side on the grid, swaps the two quarters off the diagonal. */
  private static void swap(long[] square, int side, long lowHalves) {
    for (int i = 0; i < Long.SIZE / 2; i++) {
      int upper = i + (i & -side);
      long change = ((square[upper] >>> side) ^ square[upper + side]) & lowHalves;
      square[upper] ^= change << side;
      square[upper + side] ^= change;
    }
  }
}
