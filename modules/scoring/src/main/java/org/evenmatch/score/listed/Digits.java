package org.evenmatch.score.listed;

import java.util.Arrays;

/** Collects the digits of a window's pairs as bit planes, and adds them up to outcomes. */
public final class Digits {
  /** For each comparison, the plane of its digit's lowest bit. */
  private final int[] firstPlanes;

  private final long[][] planes;

  /** For each eight planes, what each byte of their bits adds to an outcome. */
  private final long[] sums;

  /** Comparison c has digits up to {@code highest[c]}, which count {@code units[c]} each. */
  public Digits(int[] highest, long[] units) {
    firstPlanes = new int[highest.length + 1];
    for (int c = 0; c < highest.length; c++) {
      firstPlanes[c + 1] = firstPlanes[c] + Integer.SIZE - Integer.numberOfLeadingZeros(highest[c]);
    }
    int count = firstPlanes[highest.length];
    planes = new long[Math.ceilDiv(count, Long.SIZE)][Long.SIZE];
    sums = new long[256 * Math.ceilDiv(count, Byte.SIZE)];
    for (int c = 0; c < highest.length; c++) {
      for (int plane = firstPlanes[c]; plane < firstPlanes[c + 1]; plane++) {
        int table = 256 * (plane >> 3);
        int bit = 1 << (plane & 7);
        for (int lower = 0; lower < bit; lower++) {
          sums[table + bit + lower] = sums[table + lower] + (units[c] << (plane - firstPlanes[c]));
        }
      }
    }
  }

  /** Forgets all digits. */
  public void clear() {
    for (long[] square : planes) {
      Arrays.fill(square, 0);
    }
  }

  /** Gives some pairs their digit in a comparison. */
  public void set(int comparison, int digit, long pairs) {
    for (int bits = digit; bits != 0; bits &= bits - 1) {
      int plane = firstPlanes[comparison] + Integer.numberOfTrailingZeros(bits);
      planes[plane >> 6][plane & 63] |= pairs;
    }
  }

  /** Writes the outcomes of the first {@code count} pairs, which spoils the digits. */
  public void addUp(long[] outcomes, int from, int count) {
    Arrays.fill(outcomes, from, from + count, 0);
    for (int group = 0; group < planes.length; group++) {
      long[] square = planes[group];
      BitSquares.fromPlanes(square, firstPlanes[firstPlanes.length - 1] - group * Long.SIZE);
      int first = 256 * Long.BYTES * group;
      int end = Math.min(sums.length, first + 256 * Long.BYTES);
      for (int table = first, shift = 0; table < end; table += 256, shift += Byte.SIZE) {
        for (int pair = 0; pair < count; pair++) {
          outcomes[from + pair] += sums[table + ((int) (square[pair] >>> shift) & 0xFF)];
        }
      }
    }
  }
}
