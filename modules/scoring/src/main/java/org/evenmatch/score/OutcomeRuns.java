package org.evenmatch.score;

/** Consecutive places as runs of one outcome. Ends count from the first run's start. */
final class OutcomeRuns {
  final long[] outcomes;
  final int[] ends;
  int count;

  OutcomeRuns(int capacity) {
    outcomes = new long[capacity];
    ends = new int[capacity];
  }

  /** Becomes the runs of the places from {@code first} up to {@code end}, which must be some. */
  void join(long[] places, int first, int end) {
    int run = 0;
    long last = places[first];
    for (int place = first; place < end; place++) {
      run += differ(places[place], last);
      last = places[place];
      outcomes[run] = last;
      ends[run] = place + 1 - first;
    }
    count = run + 1;
  }

  /** 1 if two outcomes differ and otherwise 0, without a branch. */
  static int differ(long one, long other) {
    return (int) (((one - other) | (other - one)) >>> 63);
  }

  void add(long outcome, int end) {
    outcomes[count] = outcome;
    ends[count++] = end;
  }
}
