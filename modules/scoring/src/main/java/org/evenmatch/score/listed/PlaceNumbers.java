package org.evenmatch.score.listed;

/** A cheap number about each place of a field, which is worked out for the whole window at once. */
abstract class PlaceNumbers {
  private final PairWindow window;
  private final long[] numbers;
  private long epoch;
  private int size;

  PlaceNumbers(PairWindow window) {
    this.window = window;
    numbers = new long[window.rows.length];
  }

  /** The numbers of all places that the window has by now. */
  final long[] get() {
    fill(numbers, epoch == window.lists.epoch() ? size : 0, window.size());
    epoch = window.lists.epoch();
    size = window.size();
    return numbers;
  }

  abstract void fill(long[] numbers, int from, int to);
}
