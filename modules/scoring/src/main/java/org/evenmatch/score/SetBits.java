package org.evenmatch.score;

import org.evenmatch.score.lanes.Lines;

/** Lists the bits that are set in longs. */
final class SetBits {
  /** A list needs room for this many numbers beyond its end. */
  static final int PADDING = 3;

  private SetBits() {}

  /** Moves the set bits' numbers to a list, rising, and returns their count. */
  static int drain(long[] words, int[] list) {
    int count = 0;
    for (int word = 0; word < words.length; word++) {
      count = list(words[word], Long.SIZE * word, list, count);
      words[word] = 0;
    }
    return count;
  }

  /**
   * Lists the columns from a word on in which two {@link Lines} differ, and returns their count.
   */
  static int differences(long[] line, long[] other, int from, int[] list) {
    int count = 0;
    for (int first = from; first < line.length; first += Long.SIZE) {
      long words =
          Lines.differingWords(line, other, first, Math.min(line.length, first + Long.SIZE));
      for (; words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        count = list(line[word] ^ other[word], Long.SIZE * word, list, count);
      }
    }
    return count;
  }

  /**
   * Appends {@code first + b} for each set bit b to a list of some size, and returns its new size.
   */
  static int list(long word, int first, int[] list, int size) {
    long bits = word;
    int at = size;
    // Writing a few numbers at a time, wanted or not, saves mispredicted branches.
    do {
      list[at++] = first + Long.numberOfTrailingZeros(bits);
      bits &= bits - 1;
      list[at++] = first + Long.numberOfTrailingZeros(bits);
      bits &= bits - 1;
      list[at++] = first + Long.numberOfTrailingZeros(bits);
      bits &= bits - 1;
    } while (bits != 0);
    return size + Long.bitCount(word);
  }
}
