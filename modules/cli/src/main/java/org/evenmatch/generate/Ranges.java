package org.evenmatch.generate;

import java.util.Arrays;

/** Consecutive ranges of numbers, starting at 0. */
final class Ranges {
  private final long[] starts;

  /** Every size must be positive. */
  Ranges(long[] sizes) {
    starts = new long[sizes.length + 1];
    for (int i = 0; i < sizes.length; i++) {
      starts[i + 1] = starts[i] + sizes[i];
    }
  }

  int count() {
    return starts.length - 1;
  }

  long start(int range) {
    return starts[range];
  }

  long end(int range) {
    return starts[range + 1];
  }

  long size(int range) {
    return end(range) - start(range);
  }

  long total() {
    return starts[count()];
  }

  /** The range that holds a number. */
  int find(long number) {
    int found = Arrays.binarySearch(starts, number);
    return found >= 0 ? found : -found - 2;
  }
}
