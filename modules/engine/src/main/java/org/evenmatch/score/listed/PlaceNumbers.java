package org.evenmatch.score.listed;

/** A cheap number about each place of a field, which is worked out for the whole window at once. */
abstract class PlaceNumbers {
  private final Batch batch;
  private final long[] numbers;
  private long epoch;
  private int size;

  PlaceNumbers(Batch batch) {
    this.batch = batch;
    numbers = new long[batch.rows.length];
  }

  /** The numbers of all places that the window has by now. */
  final long[] get() {
    fill(numbers, epoch == batch.lists.epoch() ? size : 0, batch.size());
    epoch = batch.lists.epoch();
    size = batch.size();
    return numbers;
  }

  abstract void fill(long[] numbers, int from, int to);
}
