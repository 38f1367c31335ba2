package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A reusable matrix of bits, row after row. */
final class BitMatrix {
  private final long[] block = new long[Long.SIZE];
  private long[] bits = new long[0];
  private int rows;
  private int columns;
  private int words;

  /** Makes it this large, with no bit set. */
  void reset(int rowCount, int columnCount) {
    rows = rowCount;
    columns = columnCount;
    words = Math.ceilDiv(columns, Long.SIZE);
    int length = Math.ceilDiv(rows, Long.SIZE) * Long.SIZE * words;
    bits = LongArrays.grow(bits, length, 0);
    Arrays.fill(bits, 0, length, 0);
  }

  /** The number of words in a row. */
  int words() {
    return words;
  }

  long word(int row, int word) {
    return bits[row * words + word];
  }

  /** Copies a row from the words that begin at {@code start}. */
  void setRow(int row, long[] source, int start) {
    System.arraycopy(source, start, bits, row * words, words);
  }

  void transposeInto(BitMatrix target) {
    target.reset(columns, rows);
    for (int down = 0; down < target.words; down++) {
      for (int across = 0; across < words; across++) {
        for (int i = 0; i < Long.SIZE; i++) {
          block[i] = word(down * Long.SIZE + i, across);
        }
        transposeBlock();
        for (int i = 0; i < Long.SIZE; i++) {
          target.bits[(across * Long.SIZE + i) * target.words + down] = block[i];
        }
      }
    }
  }

  /** Swaps the two quarters off the diagonal, then those of each quarter, and so on. */
  private void transposeBlock() {
    long mask = 0xFFFF_FFFFL;
    for (int width = Long.SIZE / 2; width > 0; width /= 2, mask ^= mask << width) {
      for (int i = 0; i < Long.SIZE; i = (i + width + 1) & ~width) {
        long swapped = ((block[i] >>> width) ^ block[i + width]) & mask;
        block[i] ^= swapped << width;
        block[i + width] ^= swapped;
      }
    }
  }
}
