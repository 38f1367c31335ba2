package org.evenmatch.score.measure;

/**
 * For each number of one strip, the number that the equal text has in another. It looks up a run of
 * neighbours at a time: rows ask in about that order, and a table that is read for each row in turn
 * with all other fields' tables is never in the cache.
 */
abstract class Translation {
  private static final int RUN = 512;
  private static final int UNKNOWN = 0;

  /** Each number's counterpart plus two. */
  private final int[] known;

  Translation(int size) {
    known = new int[size];
  }

  /** The counterpart, or -1. */
  final int of(int number) {
    if (known[number] == UNKNOWN) {
      findRun(number & -RUN);
    }
    return known[number] - 2;
  }

  /** The counterpart, or -1. */
  abstract int find(int number);

  private void findRun(int first) {
    for (int number = first; number < Math.min(known.length, first + RUN); number++) {
      known[number] = 2 + find(number);
    }
  }
}
